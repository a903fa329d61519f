# 404. With a deadline of 2 s, a frozen expert's roads can be refused though the runner-up is running

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** The best expert of ten roads froze, and a rider asked about all ten at once with `deadline_ms=2000`. In two runs, 5 and 7 of 120
questions and legs got no answer. The questions were refused as `expert_lost` or `hop_limit`. With the default deadline none was. On 0.5.0 it was 13.

**Cause.** The keeper waits 1.5 s for the best expert, and its lease on the runner-up's answer lasts 1 s. In the one refusal that was traced, in the
simulator, it held an answer 1.36 s old, and did not wait for a new one. By the code, the query has no way left to the runner-up by then: it has used up
its hops, or has been to that node or to the hubs on the way there.

**Fix.** None. Use the default deadline.

**Cost.** None.

**What failed.** A query may keep the answer to its own ask for longer than a lease, but `Holding.asked_for` remembers only one such query. Having each
query remember the experts that answered it changed no count in the simulator, and 2 of 120 questions were still refused on real nodes. It does nothing
for a query that relied on another's ask.

**Test.** `tests/known/test_long_deadlines.py` is expected to fail.

**With [deposits](../deposits.md).** A query now keeps the answer to its own ask for as long as it is open.
The story that was expected to fail passes, in `tests/sim/test_long_deadlines.py`.
