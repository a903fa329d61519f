# 2400. A reply in an overloaded blackout was judged to pool what nobody offered

**Status:** fixed

**Found by:** [the runs of bug 2361](2361-a-long-blackout-at-a-peak.md), on 1,000 real processes

**How it showed.** `python -m bench.targets blackout-60 --seconds 60` at `11c26540` gave one `false_pool` with seed 9701, and one with 9702, each in about 1.2 million questions. Seed 9703 had none, and nor had 0.8.0 on any of the three.

**Cause.** The lab lost a repeat's pool when it merged the keeper's records in another batch. That mostly left a reply unchecked.
But if the question's other try had pooled fewer answers, the checker went by that smaller pool, and found `false_pool`.
The runs were not kept, so their two replies cannot be checked against this cause.

**Fix.** `255f0b98` joins repeats to their pools across batches. Since then, sixteen such runs of [several variants](2361-a-long-blackout-at-a-peak.md) and four of 20 s have had no `false_pool`. Fourteen of the sixteen had the two seeds above.

**Test.** `tests/check/test_news.py::test_a_repeat_has_its_keeper_s_pool_though_that_is_merged_in_another_batch`, which finds one `false_pool` without the fix.
