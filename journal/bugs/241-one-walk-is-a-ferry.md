# 241. One walk was published as a long wait

**Status:** fixed

**Found by:** the independent test of the model's later fixes

**How it showed.** A rider drove 1 km five times and walked it once. Others got `long_wait`, and a `high_s` of
1,731 s for an 80 s road.

**Cause.** The fix of bug 80 never asked whether the lone long trip was at walking pace.

**Fix.** `long_wait` is gone (80), so no lone long trip shows.

**Cost.** A ferry's lone wait at walking pace does not show either (247). With four riders of four trips, that
takes the interval's cover from 85 to 62% over one such ferry, and from 98 to 2% over 20. Walks are far commoner
than ferries.

**What failed.** Nothing.

**Test.** `tests/model/test_inputs.py::test_one_walk_or_one_long_wait_does_not_show`.
