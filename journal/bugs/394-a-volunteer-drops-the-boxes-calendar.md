# 394. A volunteer that could not reach a box dropped the city's calendar

**Status:** fixed

**Found by:** the independent test of the network

**How it showed.** Three boxes had a new holiday, and three volunteers lacked it. One volunteer was blocked from the boxes. It, and a rider who reached only
that hub, got the weekday's time for the holiday, with no label from 108 s after the cut.

**Cause.** A volunteer with no link to a box held a new vote among the volunteers' own settings.

**Fix.** Such a volunteer takes the result from a volunteer that has a link to a box. Failing that it keeps the last result, or takes one that another
keeps. `Hello` has a new last field, `from_boxes`, for this. A kept result ends with a restart or a new list of hubs.

**Cost.** While every box is dead, new settings on the volunteers count only once all have restarted, or the boxes are retired. If all volunteers
restart with no box in reach, they go by their own settings, as in 0.5.0.

**What failed.** Nothing.

**Test.** `tests/routing/test_volunteers_calendars.py`.
