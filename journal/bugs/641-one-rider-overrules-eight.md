# 641. One new rider overruled eight, and a sure one hid a change

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** Eight riders had taken 60 s six weeks ago. One with three trips of 180 s made it 173 s, with no label. And where four newer riders knew of a change, the consensus was the old time if one of them led.

**Cause.** Two judges of age had different thresholds. The vote's let one expert outdate all others. The other sought only witnesses against the leader.

**Fix.** The vote knows nothing of age. [One judge](../recency.md) compares the newer with the older, whoever leads, and a reply is `disputed` whenever most experts are dropped.

**Cost.** A lone daily rider whom two former riders contradict is now labelled, though the consensus is still that rider's.

**What failed.** Its first form caused [744](744-two-newer-riders.md).

**Test.** `tests/deposits/test_one_verdict.py`.
