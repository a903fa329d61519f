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

## A change that alters no byte

The change time also moves with `chown`, `chmod`, an extended attribute, a new security label or a hard link. A container that sets
its volume's owner at each start stopped sharing every time, and its router labelled answers for two minutes.

We first looked for another field of `stat`. There is none. After `cp -a` over the same files, each has its old inode, a new change
time and content that agrees with its note, just as after `chown`. The last row was built; the others fail on paper.

| Option | Why not, or why |
| --- | --- |
| Ignore the change time on fog boxes | A restored box shares erased trips, and phones get relabelled too. |
| Note the owner, mode and attributes as well | `chown` to the same owner changes none of them. |
| The inode alone | A file system may give a removed folder's inodes to its copy. |
| The inode and birth time | Misses a copy over the same files. |
| A new file for each write | Needs room, and controls must work on a full disk. |
| **A note that holds its own inode and birth time, and is renamed at each write** | A tool can write over a file only if it has the backup's name. So any restore makes a new file of the note. A rename needs no room. |

The note has its folder's identity too, since a backup made of hard links has the very same note. A copy over the same files, with no
control given since the backup, now goes on sharing, as it undid none. Python's `stat` has no birth time on Linux, so `statx` is called through
`ctypes`. Where the file system has none, the change time is used as before. The tests have six harmless changes and five ways of restoring.

`acknowledged` gets such a note too, which ends bug 582. Renaming it at each commit would make a plain copy of a busy node's folder fail on a
vanished file, so it is renamed at most every 10 s, and at each upkeep and stop.

## A disk image that is rolled back

This is a limit. An image brings back every byte, name, inode and time, so the node is in exactly a state in which it was once right to share.
Only something off that disk can tell. The clock cannot, as a phone that was switched off for a week looks the same. A hardware counter is not
open to apps on most phones, and a virtual machine's goes back with its image. A counter at the hubs would cover a phone only while it reaches one
that remembers it. Credentials on another disk do tell, through the stamp.

## Areas

We could have kept the ids of an area's roads, but a wide area has thousands, and a new road beside the
house would be missed. Moving the circle with its roads guesses at what the rider meant. So an area keeps
the five roads nearest its centre, and if most are no longer where they were, nothing is shared. Their
places alone would not do: on a grid, a new origin puts other roads in the same places.

## The checker

`lab check` counted the trips that a restore undid as used, and so reported 1,776 small steps in
[one audit](audit.md). It now starts a context's count again at an erase, and where a device goes back
to an earlier version after a restart. A restart that publishes anything new is judged as before.

## What 0.7.0 does after each kind of restore

| What comes back | Sharing |
| --- | --- |
| An old `observations.db` | Goes on. The controls hold, and later erases are done again. |
| One that was away, or lacked some trips, during an erase | Stops. The erase is usually done again, but the node cannot be sure that it found all. A copy that has got trips elsewhere since is not erased. |
| The data folder | Goes on if no control was given since the backup, as a stamp among the credentials shows. Otherwise it stops. |
| The data folder and the credentials | Stops, as it does if the controls cannot be read. |

The stamp keeps a suspension and `--no-relay`. A suspension is also marked in a folder beside `data`, with `.marks` added
to its name. If the node cannot write there, or that is restored too, it joins.

A restore shows in the names, inodes and birth times of the `*.original.*` files. Changing the files' owner, mode, attributes
or times is no restore, and nor is making hard links to them. It does count as one on a file system with no birth times, such
as NFS 3, and before Android 11. **A node cannot see the rollback of a whole disk image** or of a file system's snapshot.

## With no birth times

We had expected birth times from Android 11, but its f2fs is made without them. The change time then stood in, so a new label stopped sharing (bug 1683).
A note's name already makes any restore create it anew. What is needed is something by which a new file differs even if it gets the old inode.

| Mark | Verdict |
| --- | --- |
| The inode alone | ext4 gives a removed file's inode to the next. |
| The inode's generation | Exact, but it needs an `ioctl`, and we could not show that Android allows it to apps. |
| The modification time | `cp -a` keeps it, and `touch` changes it. |
| **Room reserved beyond the end** | Built. Copying tools copy only up to the end, and attributes do not touch it. |

On ext4 with 128-byte inodes, a folder and an authority of 0.8.0 stopped at a `chmod -R` under 0.8.0. Upgraded, they went on through it, and stopped at a restore (one run each).
It has not been run on f2fs. A restore by hard links, into a folder that gets the old one's inode, goes unseen there.

The authority's stamps use the same marks, so four modules became one. Where only change times are left, as on NFS 3, a kill just as the sorted deposits take
their name now counts as a restore. The keeper then refills from its fellows.
