# 456. A trip's time dropped when a later leg passed half past

**Status:** fixed

**Found by:** the independent test of the latest fixes

**How it showed.** As the rush built, an unlabelled trip took 1,369 s at 08:07 and 1,178 s at 08:08. No release has this.

**Cause.** The fix of bug 450 smoothed a trip only while one leg had stops. A trace of the next hour's stops on a second leg ended that.

**Fix.** That fix is undone, so bug 450 is open again.

**Cost.** That bug.

**What failed.** See bug 450.

**Test.** `tests/model/test_blending.py::test_a_trip_does_not_drop_when_a_later_leg_begins_to_lean_toward_stops`.
