# 1721. Nine trips gave 54 or 39 s, by their order

**Status:** fixed

**Found by:** `tests/model/test_order.py`, with a free seed

**How it showed.** With the newest trips first, three waited for good.

**Cause.** A change shows after five earlier days. The three that revealed it were out of date at once, and only the two others left the figures. Two trips are no step.

**Fix.** A change leaves out at least six days, so three or more trips leave with that step.

**Cost.** One trip, on a road that changes on its sixth day.

**What failed.** Needing six earlier days would miss a change after one working week, so it was not built. A large batch can still reveal a change that takes out only one or two counted trips.
It then waits for the next trip, since [promise 3 allows no smaller step](../history.md#trips-that-wait).

**Test.** `tests/model/test_order.py::test_one_at_a_time_or_all_at_once_ordinary_trips_give_the_same_figures`
