# 260. Shifted junction ids gave the next street's time

**Status:** partly fixed

**Found by:** the independent test of the last routing and map fixes

**How it showed.** Streets were evenly spaced and avenues were not. A new export lacked one junction and lay 3 m
further east. Seven of eight roads got another street's time with no label, from an old-map van and from stored
trips. 0.5.0 did so only if the roads' ids had shifted too.

**Cause.** Each landmark was paired with the street that now had its junctions' ids, so the map seemed to have
moved by a block.

**Fix.** A landmark that is still in place under its own id is not paired with another road.

**Cost.** None.

**What failed.** No fix was tried for when the roads' ids shift too.

**Test.** `tests/model/test_shifted_junctions.py`, whose second case is expected to fail.
