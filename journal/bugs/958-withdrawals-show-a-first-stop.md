# 958. Withdrawn roads show where a trip first ended

**Status:** open

**Found by:** the project's own review of 0.7.0

**How it showed.** A rider stops half way along a daily route for the first time. The last roads before the stop go off offer, and no others. Joined aliases, or a route's known length, can also [narrow when a trip ended](../hold-back.md). That is not measured.

**Cause.** The ends of every trip are hidden, even on roads that were on offer.

**What failed.** No fix was tried.

**Test.** `tests/known/test_other_readers.py::test_withdrawals_do_not_point_to_a_first_stop_on_a_daily_route` is expected to fail. The narrowing has no test.
