# 233. A kill inside `erase --everything` drew a warning of lost trips

**Status:** fixed

**Found by:** the independent test of the store's later fixes

**How it showed.** The next start asked the rider to send the erased trips again, at 8 of 19 kill points.

**Cause.** The fix of bug 174 counts the trips of another line of the store as gone, and an emptied store has a new
line.

**Fix.** Nothing counts as gone from before the last erase of everything.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/store/test_losses.py::test_trips_that_an_interrupted_erase_of_everything_took_are_no_loss`.
