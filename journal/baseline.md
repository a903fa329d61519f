# The baseline

Commit `8ed3a56` is the first that does the main job from start to finish on real processes. All
later timing is compared with it.

| `rush-hour`, 1,000 processes, city links, 5,000 q/s, 60 s, seed 1 | Baseline |
| --- | --- |
| Good share | 98.79%, and 92.8% in the worst 5 s |
| Wait | p50 82 ms, p99 237 ms |
| Ready after | 24 s |
| Promises broken | none |
| Processor | 6.8 cores |

That run was on a 32-core AMD EPYC shared with other work, from a working tree at about that commit.

## Against later code

`rush-hour` at 40,000 q/s for 15 s, seed 501. The two commits took turns on one otherwise idle 32-core
virtual machine.

| Commit | Good share in three runs | Promises broken |
| --- | --- | --- |
| `8ed3a56` | 0.13%, 0.54%, 0.53% | Loops and quality in each run, and late replies in one |
| `cbb14e4` | 94.0%, 96.1%, 90.9% | none |

The baseline revisited nodes because a starved hub read a resend after it had forgotten the query.
[The processor](processor.md) has the steps between the two commits and after them.
