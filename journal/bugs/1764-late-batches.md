# 1764. A batch of fixes that comes late moves time from one road to the next

**Status:** open

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** Batches were stamped 0 to 15 s after their newest fix. Of 78 roads of 23 s, 16 were over a fifth out, by up to 10 s. With up to 40 s, the worst was 62 s out. With up to 3 s, none was.

**Cause.** The newest fix of a batch is given the time at which the batch came.

**Fix.** None. The number of fixes would give the true time if the recorder went by the clock. But one that goes by distance, with a rider who waited 15 s, sends the same fixes with the same stamps. Only the app has the receiver's times, and the manual asks for them. This argument has had no second reader.

**Cost.** What one road gains the next loses, so a route's time is right.

**Test.** Expected to fail: `tests/known/test_wrong_matches.py::test_a_batch_that_comes_late_gives_no_wrong_time`.
