# 1269. A route whose roads are slow on the same days has too narrow an interval

**Status:** open

**Found by:** the fourth independent test of the clients

**How it showed.** Each day a whole route was quicker or slower, by a deviation of 25%. Its 80% interval covered 51%, and `arrive_by` was on time for 84%.

**Cause.** A route takes any two legs to have a correlation of 0.2. Each road's answer is the same whatever the true one is, so only a device can know better.

**Fix.** None.

**What failed.** [A higher correlation](../client.md) is wrong elsewhere: at 0.3, intervals cover 88% in Aarhus. A device could test its roads' days as it does for jams, but for every road and not only those with stops. It would read all of its histories at midnight, and give a reader one more thing that a commute's roads share. That was not built.

**Test.** It is expected to fail in `tests/known/test_stops_of_a_route.py`.
