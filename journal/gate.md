# A gate for merges

## The problem

CI took 30 minutes, and nothing shorter ran the long tests or a fault schedule. Tests used at most 8 cores.
Any edit, even to a comment in a command, voided the compiled build, after which the tests silently ran on the source.

## What changed

`make check` runs the linters, every test once and 100 schedules, on every core.

The build's stamp now names the compiled modules and what they import, and object files are kept by the digest of
what they were made from. These are single runs of `make compiled`, on 32 cores that had other work:

| After | Wall time | Processor time |
| --- | ---: | ---: |
| A fresh clone, which is what any edit cost before | 74 s | 280 s |
| A comment in a compiled module | 68 s | 71 s |
| An edit to a command | 0.8 s | 0.8 s |

We expected more of the object files. A minute of each build is mypyc's translation, on one core, so they matter
on a small machine alone. mypyc can translate modules apart, but calls between them then go through tables, and tests would
run other code than users do. We did not try that.

The stamp still covers 218 files, the store among them, since compiled parts of the node import it.

## Tests that failed by chance

CI kept failing on one or two tests of 8,000. Tests on real nodes ran beside simulations that filled every core, so they now run afterwards, 12 at a time.
The seed of Python's hashes is fixed, and so are Hypothesis's draws. The causes that were found are bugs 1440, 1441, 1480 and 1481.

## One queue

By 0.8.0 the gate took 11 minutes and CI 40. CI ran eight stages of pytest in a row, each of which collected every test in every worker and then waited for its longest case.
Seven pools of fault checks followed, each with a fixed share of the cores. Tests counted as real-clock by folder, so 4,454 of them ran 12 at a time.

Now `bench.gate` makes jobs of all of it: batches of tests, runs of ten schedules, a trigger each, ten mutations each. It starts the longest first, by a file of durations. A job that was never timed goes first.

| Change | What it gains alone |
| --- | --- |
| The simulator's network is compiled | 24, 0 and 18% with 118, 15 and 9 boxes (medians of three). Six schedules wrote the same records on the source and compiled. |
| A marker tells real-clock tests, not the folder | About 900 of that stage's 2,840 s moved to the stage that has every core (one run, on a busy machine). |
| The long tests are not run again uncompiled | Not measured alone. The quick ones still are. |
| Simulations run beside real-clock tests, on half of the cores at most and at a lower priority | Not measured alone |

An async test is real-clock by itself. Of the others, about 60 functions were marked, after a run that recorded which tests open sockets or start nodes. One that opens a socket without the marker now fails.

**Options that lost.**

- Schedules as pytest's items, ordered for xdist. A worker has one build, so the source's tests would still need a stage of their own.
- A committed record of the large schedules' verdicts, which CI would only sample. It would be the quickest, but CI would trust what it had not played.
- Guessing real-clock tests from a file's imports. Many store tests import `time` only to date a trip.

**What failed.**

- Compiling the simulator broke 47 tests, which a check of replies could not show. A rig stood in for the medium, and a story's filter returned a list for a bool. Compiled code insists on its types.
- Sockets were first noticed by an audit hook. With any such hook `marshal.loads` copies its whole buffer, and a shard's mailbox has 64 MB. A test of a second then ran for minutes.

## Hypothesis

Its constants stay pinned. It would otherwise take them from whichever modules are loaded, so a test would draw otherwise in a batch than alone, and a failure could not be repeated.
But one fixed draw hid a failure of `test_order.py`. CI now plays three more fixed draws, of which two showed it, and `HIVEWISE_DRAW` gives any other. The three took 30 s on 8 cores.
Free draws in CI would refuse a change for a bug that it did not make. Tests that define their strategy inside the function still have one draw.
