# Controls after a restore or a new map

## The problem

0.4.0 noticed a restored data folder by a stamp among the credentials. A phone's backup holds both
folders, so restoring it published private and erased roads again, with no warning. And a private area
was only a circle, so a map with another origin moved it off its roads.

## Restores

| Option | Why not, or why |
| --- | --- |
| Keep a counter of controls in the network | A phone must decide before it joins, and hubs would learn when riders erase. |
| Compare modification times | Backup tools restore them. |
| One file that is never written again, as a witness | A restore in place skips files that have not changed. |
| **Note each file's inode and change time beside it** | No tool can restore those. There are two copies of the controls, so a crash between a file and its note leaves the other. |

The backup cannot say whether anything was asked for after it, so every restored node stops sharing
until it is told to, fog boxes included. A change of owner or mode looks the same, and so would a file
system whose inode numbers do not last. To spare the commonest case, a stamp that is itself original
vouches for a data folder that is not. A restored node does not suspend itself, since it would then not
answer its own rider either.

## Areas

We could have kept the ids of an area's roads, but a wide area has thousands, and a new road beside the
house would be missed. Moving the circle with its roads guesses at what the rider meant. So an area keeps
the five roads nearest its centre, and if most are no longer where they were, nothing is shared. Their
places alone would not do: on a grid, a new origin puts other roads in the same places.

## The checker

`lab check` counted the trips that a restore undid as used, and so reported 1,776 small steps in
[one audit](audit.md). It now starts a context's count again at an erase, and where a device goes back
to an earlier version after a restart. A restart that publishes anything new is judged as before.
