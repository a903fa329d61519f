# 745. An upgrade left a journey ongoing

**Status:** fixed

**Found by:** an independent test of these fixes

**How it showed.** Legs that 0.7.0 held as `ongoing` were not ended by their last leg, and waited 2 hours. No release has this.

**Cause.** Since the fix for 666 only a journey's own legs end it, and 0.7.0 stored no name with a held trip.

**Fix.** A held trip with no name takes that of the next leg.

**Cost.** None.

**Test.** `tests/store/test_holdback_rule.py`
