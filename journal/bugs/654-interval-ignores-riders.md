# 654. The interval left out how riders differ

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** Twelve steady cyclists rode at 14 to 22 km/h. The consensus's interval covered 21% of their trips.

**Cause.** It averaged each expert's own reach.

**Fix.** Where their times differ by 2.5 standard errors more than chance explains, the interval takes in the excess, as `pace_spread`. A route does not let that cancel between legs. The test's cyclists are covered on 81% of roads and 80% of routes, against 31 and 17%.

**Cost.** One more field in a consensus.

**What failed.** A laxer test took six trips' luck at a light for pace, and made such routes too wide.

**Test.** `tests/model/test_known_truth.py`.
