# 182. Three riders were each excused by the same luck

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** A box had met lights on 6 days in 10. Three riders then drove 11 times each with no stop, and
its 135 s was not disputed.

**Cause.** The fix of bug 144 asked of each rider alone whether luck could explain it.

**Fix.** The chance that excuses one rider, 1 in 500, must be 4 times that for two who agree, and 9 times for
three.

**Cost.** Three riders of under six trips each are still excused where up to 73% of trips stop.

**What failed.** Multiplying their chances was not built: experts are the luckiest of hundreds, so it would
dispute honest answers at ordinary lights.

**Test.** `tests/model/test_consensus.py::test_luck_that_excuses_one_rider_does_not_excuse_three`. Its script
passes on an installed build.
