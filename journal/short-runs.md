# A phone that runs only in short calls

## The problem

An app gets about 20 s at a time in the background. Nothing told it when the node had finished, or when it next had to run.
And the node held a file lock while it slept, for which iOS kills an app whose files are in a shared container.

## When to run again

Each zone is renewed after 26 to 38% of the lease, so that a running phone's records fall out of step. To wake at the earliest of those would take a run for each zone.
So the node asks to run when its oldest record has had 40% of the lease. All that was sent with it is due by then, and the shortest deposit has as long again to last.

A run is not done until a hub has answered a check-in that was sent in it. Otherwise a phone with nothing due would sleep again without hearing that its keepers had lost their disks.

The fortnight in `tests/deposits/test_short_runs.py` is scaled to a lease of 15 minutes, and drives the router as `sync` does. It was also played once with the real lease and one box, which took four minutes, and passed. `sync` itself is tested on real nodes, for one run at a time.

## The lock

| Design | Verdict |
| --- | --- |
| Stop the node after `sync` | The next question would wait for a start. |
| Unlock, and lock again round each write | A second node could run in between, and the first would then act on what it remembered, such as answers that had since been erased. |
| A file with the process's id | Ids are used again, and mean nothing across containers or sandboxes. |
| A socket | iOS takes back a sleeping app's sockets. |
| **A named pipe that the node holds open** | The kernel knows whether it has a reader, and forgets that when the process dies. |

Only the last was built. The pipe exists from the first sleep to the stop, since some backup tools refuse such a file. A node of 0.8.0 does not look for it. None of this has been run on iOS or Android.
