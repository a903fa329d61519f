# 3146. One trip with a wrong clock keeps an erase's hashes for a year

**Status:** fixed

**Found by:** an independent tester, with `store/clock_once_ahead_keeps_erased_hashes`

**How it showed.** The hashes were dated a year ahead, and were still there after nine days.

**Cause.** A later trip and a later change were taken to mean that the clock was behind now.

**Fix.** Hashes that are dated after today move to today, so they go in a week whichever clock was wrong. An empty file keeps the later time.

**Cost.** Once that time has come, what an app sends from before it is left out and counted. The node cannot tell this from a clock that was behind.

**Test.** `tests/store/test_exact_erases.py::test_one_trip_by_a_clock_that_was_ahead_does_not_keep_the_hashes`
