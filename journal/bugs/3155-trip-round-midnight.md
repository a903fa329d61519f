# 3155. A trip round midnight went by the wrong date

**Status:** fixed

**Found by:** an independent tester, with `clients/trip_after_midnight_leans_on_the_wrong_night`

**How it showed.** A road was slow on Saturdays at 23:00. A trip at 23:59 took 106 s, and one on Sunday at 00:01 took 60 s, fully vouched for.

**Cause.** Each hour had one date for the whole call, and that was never the day before a departure. Replies were kept by context alone.

**Fix.** A call's 24 hours begin with the hour before its first departure. An hour beyond them is asked about apart, for its own date, so each leg has the dates of its own clock.

**Cost.** A call that meets one hour on two dates asks about it twice.

**What failed.** Nothing.

**Test.** `test_each_leg_is_asked_about_for_the_dates_of_its_own_clock` in `tests/rides/test_planning.py`.
