# 2400. A reply in an overloaded blackout was judged to pool what nobody offered

**Status:** open

**Found by:** [the runs of bug 2361](2361-a-long-blackout-at-a-peak.md), on 1,000 real processes

**How it showed.** `python -m bench.targets blackout-60 --seconds 60` at `11c26540` gave one `false_pool` with seed 9701, and one with 9702, each in about 1.2 million questions. Seed 9703 had none, and nor had 0.8.0 on any of the three.

**Cause.** Not traced, and the runs were not kept. It may be the reply, or the lab's record of it. These were the first such runs with repeats at entries.

**Fix.** Probably `255f0b98`, which joins a repeat to its pool when the lab merges them in different batches.
Since then, ten such runs of [several variants](2361-a-long-blackout-at-a-peak.md) and four of 20 s have had no `false_pool`. Eight of the ten had the two seeds above. The first two replies cannot be checked against that cause.

**Test.** None yet but that benchmark.
