# 396. A phone with another time zone got the wrong day's answer to its first question

**Status:** fixed

**Found by:** the independent test of the network

**How it showed.** By the phone's zone it was a weekday, and in the city the weekend. A question with no `date`, asked just before the first link opened,
got the weekday's time with no label.

**Cause.** The question was dated by the old zone's today, and its reply was checked by the new zone's.

**Fix.** A question keeps the zone that it was asked in, and is refused as `no_route` if that made it another kind of day. A trip is asked again, in the time that is left.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_today_turns_out_to_be_another_day_while_a_question_waits`.
