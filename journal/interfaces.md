# Narrow interfaces, and boxes that differ

Membership, tables, the question's path and the forwarding rule are all to be redesigned, side by side. In 0.8.0 they would have collided:
21 files used 43 attributes of `Mesh`, and about 20 reached into a table's rows.

## Folders by job

87 files of routing and the store moved, and those with names such as `heeding`, `made` and `wishes` were renamed.
Schedules 20000 to 20099, with at most 40 boxes, wrote identical `replies.csv` before and after.

## A view of membership

| Option | Why not |
| --- | --- |
| A `Protocol` of read-only properties | mypyc reads a protocol's attributes by name, and these are on every question's path. |
| A base class with the fields, which `Mesh` extends | Nothing would stop a write. |
| **A class that wraps `Mesh`** | Chosen. Compiled, each property is a direct call. |

These were weighed on paper, and not timed. Four fields were written from outside, so they became `Remarks`, which only their writers are given.
The view has about 30 names, which is not as small as was hoped. Six are about links and the grid, and should go with those.

A table's records, rows and cached replies are private, behind methods. `Held` and `Offer` are still shared objects with open fields,
and packed tables will have to narrow those too.

`lint-imports` keeps `Mesh` and `Row` in their folders, and ruff's `SLF` rule keeps private names private within routing.
Thirty schedules with at most 15 boxes wrote identical replies before and after both changes.

## Boxes that differ, with no edition

0.8.0 worked out on which days two boxes' calendars differed, voted on whose prevailed, and passed the doubt on to phones. A foreign map had every hub label.
Now such boxes refuse each other, and [the rule for sick boxes](sick-boxes.md) says what is labelled.

**The wrong guess** was that this would save 600 lines. It saved next to none. Phones must still take their boxes' unsigned map and calendar,
or a network whose boxes all agree would stop working, and most of `node/editions/choice.py` is for that. `foreign` must stay too, since nodes take a new register at different times.
The gain is that heartbeats no longer carry `other_maps`, so the next membership need not.

**The cost** is that a holiday can no longer be added to one box's config at a time. It needs an edition, or a reload of all together.

Two things were tried and undone:

- `ca batches --new-map` was deleted, which broke scripts that follow the guide. It now names all boxes in one batch.
- The test of two boxes that differ was rewritten to accept `unknown`. A second reader saw that this hid a missing label, which later fixes to the rule for sick boxes closed. The strict form is back.

## Import paths

The manual's `hivewise.lab.cluster` and `hivewise.links.authority` were shims. Teaching new paths would have broken programs for no gain to their users, so the modules moved to the taught ones.
The authority is no part of a link, and `links/` is an odd home for it. `lint-imports` has to excuse its files and clock there.
