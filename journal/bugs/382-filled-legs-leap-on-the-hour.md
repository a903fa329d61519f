# 382. A trip's time leapt on the hour if some legs were filled from the map

**Status:** fixed

**Found by:** a check of the promise that a trip's time changes smoothly

**How it showed.** In `rush-hour` (seed 961), a route of two legs changed by up to 11.5% within one second, and by over 2% at
one hour in 20. In 0.5.0 it was up to 19%. Those trips were `degraded`.

**Cause.** A filled leg takes its pace from the known legs. A leg counted as known, and was compared with the usual pace, by its
own hour alone, and both change on the hour.

**Fix.** Each of a leg's two hours counts by its weight. The largest change in 2,400 is now 2.0%, and 0.6% over 20 legs.

**Cost.** None measured.

**What failed.** Letting a leg's own other hour count toward its pace made it move by over 3% a minute.

**Test.** `tests/model/test_routes.py::test_an_unknown_leg_does_not_leap_when_another_becomes_known_on_the_hour`.
