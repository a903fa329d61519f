# 576. A trip that was planned again kept refusals that the old calendar had caused

**Status:** fixed

**Found by:** the independent test of the last fixes

**How it showed.** A phone that lacked the box's holiday planned its first trip at 00:01 on that day, and said 1,204 s for 1,559 s with no label.

**Cause.** Replies dated on the newly learned holiday become `no_route`. Since the fix of 490 the second plan kept them, and used them for the day before or after.

**Fix.** The second plan asks again wherever the reason was `no_route`.

**Cost.** Those questions are sent twice, within the same deadline.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_second_plan_asks_again_for_what_the_old_calendar_lost`.
