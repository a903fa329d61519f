# 396. A phone with another time zone got the wrong day's answer to its first question

**Status:** fixed

**Found by:** the independent test of the network

**How it showed.** By the phone's zone it was a weekday, and in the city the weekend. A question with no `date`, asked just before the first link opened,
got the weekday's time with no label.

**Cause.** The question was dated by the old zone's today, and its reply was checked by the new zone's. The reply could also
overtake the hub's greeting, and was then not checked at all, for a `weekend` or a holiday either.

**Fix.** A question keeps the zone that it was asked in, and is refused as `no_route` if that made it another kind of day. A trip is asked again, in the time that is left.
Until a hub has greeted a node, a reply waits for that greeting.

**Cost.** If that greeting is lost, the first reply waits for its resend.

**What failed.** Keeping the zone was not enough on real processes, where the reply came first in 4 of 4 starts.

**Test.** `tests/client/test_other_calendars.py::test_today_turns_out_to_be_another_day_while_a_question_waits`, and
`test_a_reply_that_overtakes_the_first_greeting_waits_for_it`.
