# 372. A box that was off during a rollout went by a calendar that no node had

**Status:** fixed

**Found by:** the independent test of the routing and calendar fixes

**How it showed.** One of three boxes was off while the others got a new holiday. They died, and it started with the holiday too.
20 of 20 replies for that date gave the weekday's 122 s for 41 s.

**Cause.** The fix of bug 355 gave the votes on a box's disk their full weight, however old.

**Fix.** A box whose own settings have changed drops them. Otherwise they settle a tie, and where they would overrule the boxes
that it has met since, the date is in doubt.

**Cost.** A wrong box that restarts or takes a new map while most others are down refuses the dates on which it differs. With a wrong
`time_zone` that is every date.

**What failed.** Nothing.

**Test.** The two `test_votes_from_before_...` in `tests/client/test_other_calendars.py`.

A second reader found the tests that replaced the one of an outvoted box's restart as strict as it was.
