# 1506. `lab check` takes a wiped box's earlier record for a leak

**Status:** open

**Found by:** [5,000 fresh schedules](../last-checks-of-0-8-0.md)

**How it showed.** 956491 with `--deposit-s 0` failed with `unpublished_confidence`, and so did 955099 with `--sleep --routes`. Both have `--most-boxes 20`.

**Cause.** In the first, the box had published that very figure before it was wiped. It got the record back from a fellow and passed it on, and the judge found no offer for it. The second was not traced.

**Fix.** None.

**Cost.** None.

**What failed.** No fix was tried.

**Test.** `tests/known/test_fresh_schedules.py::test_a_wiped_box_may_pass_on_its_own_earlier_record` is expected to fail.
