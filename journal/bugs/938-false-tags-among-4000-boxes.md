# 938. The run of 4,000 boxes has false tags that nobody has explained

**Status:** open

**Found by:** [the run of 4,000 boxes](../second-city.md)

**How it showed.** The check found 153,013 false tags, 1,616 false `nearby` answers, and 9,962 hidden hops or asks.

**Cause.** Probably the lost records of one machine in 80. The replies were not checked one by one.

**What failed.** The run has not been played again, so true tags and freedom from loops are not shown at that size.

**Test.** `tests/known/test_large_networks.py` is expected to fail. With one device's offers taken out of a sound run, the check calls each of its answers false, and no other.
That fits the large run, which lost 1.25% of its machines and had false tags on 0.9% of its answers. It does not prove them true.
