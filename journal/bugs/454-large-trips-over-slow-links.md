# 454. Over a slow link, a large trip dropped all its answers

**Status:** fixed

**Found by:** the independent test of the latest fixes

**How it showed.** With a 150 ms round trip, 18 of 21 trips of 60 roads and 20 to 32 departures lost over a quarter of their answers.
They were labelled, and typically 47% too quick. No release has this.

**Cause.** The fix of bug 451 kept time back as if every leg had stops, until the questions had only 130 ms.

**Fix.** That part is undone.

**Cost.** A large trip over lights that waits for a silent expert may be refused (451).

**What failed.** Nothing.

**Test.** `tests/client/test_large_trips.py::test_stops_that_a_trip_may_not_have_leave_its_questions_time_for_a_slow_link`.
