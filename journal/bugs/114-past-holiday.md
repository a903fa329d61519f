# 114. A past holiday moved two answers by one trip

**Status:** partly fixed

**Found by:** the independent test of the clients

**How it showed.** The weekday answer went from 74.8 to 60.6 s and the weekend's from 45.4 to 54.3 s, which
gave away one trip and its date.

**Cause.** A new calendar learned every context again, with no test for a whole step.

**Fix.** A context that would move by less than a step keeps its cell. An erase on that road learns all its
contexts again.

**Cost.** Up to a step's trips stay under the old kind of day. They still move if that context is learned
again for another cause, as under a map with new ids, or if the calendar changes together with the map or the
release. A context left with under three trips is withdrawn.

**What failed.** Nothing.

**Test.**
`tests/store/test_durability.py::test_a_past_holiday_moves_no_answer_by_one_trip_but_an_erase_finds_the_trip`.
Its scripts pass on an installed build.
