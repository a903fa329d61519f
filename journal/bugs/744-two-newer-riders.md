# 744. Two newer riders got the old consensus, with no label

**Status:** fixed

**Found by:** the independent test of these fixes

**How it showed.** Two riders had taken 60 s four months ago, and two took 38 s last week. The consensus was 59 s.

**Cause.** The change counted as accepted, so there was no label, but as unproved, so the vote's time stood.

**Fix.** The consensus is the newer riders' whenever half of all experts agree with them.

**Cost.** None.

**Test.** `tests/deposits/test_one_verdict.py`.
