# 1268. A split road lost its turns, with no label

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** After a side street was added, both ways were vouched for at 195 s, for 80 and 220.

**Cause.** A trip's time is shared out by length, so the first part has both turns' queues, and one exit.

**Fix.** The route is labelled, as for [any queue that reaches back](940-queue-reaches-back.md).

**Cost.** Its time is still the pooled one.

**Test.** `tests/model/test_turns.py::test_so_is_one_that_reaches_further_or_that_one_device_met`
