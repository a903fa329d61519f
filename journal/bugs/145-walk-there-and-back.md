# 145. A walk there and back was published as the road's time

**Status:** fixed

**Found by:** the independent test of the model's and the clients' fixes

**How it showed.** Two walks within the hour, on 20 days, gave 384 s for a 45 s road.

**Cause.** The fix of bug 18 took 1.5 slow trips a day for traffic.

**Fix.** It takes 2.5.

**Cost.** A steady queue that a device meets twice a day is taken for walks, as it is once a day (18). Someone
who walks one road three times within an hour, day after day, is taken for a queue.

**What failed.** Nothing.

**Test.** `tests/model/test_inputs.py::test_a_walk_there_and_back_is_no_queue`.
Its script passes on an installed build.
