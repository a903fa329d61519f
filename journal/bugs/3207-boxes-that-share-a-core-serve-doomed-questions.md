# 3207. Boxes that share a core serve questions that cannot return in time

**Status:** open

**Found by:** an independent tester, with `speed/play`

**How it showed.** With 20 boxes on one core, under 70 of the 2,500 requests that they served each second came back as answers.

**Cause.** By reading: `Load.admit` excuses each wait for the core as a stall, and a table that is not whole caches nothing.

**What may mend it.** Excuse only a stall that is not one of many. That has not been tried.

**Test.** Expected to fail, in `tests/known/test_upkeep_limits.py`. It shows the first cause.
