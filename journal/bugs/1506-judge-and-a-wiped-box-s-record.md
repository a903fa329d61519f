# 1506. `lab check` takes a wiped box's earlier record for a leak

**Status:** fixed

**Found by:** [5,000 fresh schedules](../last-checks-of-0-8-0.md)

**How it showed.** 956491 with `--deposit-s 0` failed with `unpublished_confidence`, and so did 955099 with `--sleep --routes`. Both have `--most-boxes 20`.

**Cause.** The box had published that very figure before it was wiped. It got the record back from a fellow and passed it on, and the judge looked for the offer only on its present disk.

**Fix.** A box's figure may be one that it published from any earlier disk. A phone gets new aliases at a wipe, so it is still held to its present disk.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/check/test_promises.py::test_a_wiped_box_may_repeat_what_it_had_published_and_a_phone_may_not`, and both seeds in `tests/known/test_fresh_schedules.py`.
