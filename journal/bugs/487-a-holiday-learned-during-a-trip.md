# 487. A phone that lacked a holiday got the weekday's trip as it joined

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** An app planned 20 legs with 30 departures on a holiday that only the box had, as soon as its node started. In 30 starts, 9 replies
said 2,470 s for 840 s, with no label. The fix of [396](396-a-first-question-about-the-wrong-today.md) missed this.

**Cause.** A large trip takes the calendar, and gives way to other work before it asks. If the hub's greeting came then, each question was checked
by the new calendar, though the old one had dated it.

**Fix.** A trip is planned again, in the time that is left, if its day or one beside it has meanwhile become another kind of day.

**Cost.** Such a trip is asked twice, and may run out of time.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_holiday_is_learned_before_a_trip_s_legs_are_asked`.
