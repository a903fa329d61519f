# 180. A queue was taken for walks once a device had 65 days of trips

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** A box timed 30 cars a morning for 70 days, and said 46 s where the median car took 290.

**Cause.** The fix of bug 145 wants 2.5 slow trips a day, and counted them in the history, which then keeps two.

**Fix.** A day keeps its trips with the lowest random draws, so the draws tell about how many it had. The count
allows for that.

**Cost.** It is an estimate. Of 2,000 riders who walk there and back for 65 or 96 days, one was taken for a
queue.

**What failed.** Nothing.

**Test.** `tests/model/test_inputs.py::test_a_queue_is_known_though_few_of_each_days_cars_are_kept`. Its script
passes on an installed build.
