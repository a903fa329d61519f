# 591. The checker takes a phone with no hub in reach to have told one

**Status:** fixed

**Since 0.6.0.** The checker goes by the side of the hub that replied. The test is in `tests/check/test_news.py`.

**Found by:** the random schedules

**How it showed.** Schedule 942740 has two `outdated_consensus`, with or without the fix of [398](398-opinions-that-could-not-be-demanded.md). Its only hub is cut off
from 12.3 to 57.4 s. p10 replaces an offer at 15.8 s, and can first tell the hub at 60.1 s. At 57.6 s the hub pools the old offer for p8.

**Cause.** The promise counts 10 s from when a hub learns of a change, so it was kept. `News._told_by` assumes that a running device tells a hub in any calm second,
even if none is on its side. The checker starts again after a cut between the asker and the device, but p8 and p10 were on the same side throughout.

**Fix.** None. The checker would have to count only the seconds in which the device has a hub in reach.

**Cost.** None.

**What failed.** Nothing was tried.

**Test.** `tests/known/test_old_opinions.py::test_a_change_that_no_hub_can_have_heard_of_is_not_overdue`, expected to fail.
