# 1271. A line that began just before lights got only a part of their wait

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** It began 150 m before the end of a road of 1,000 m, and was on time for 30%.

**Cause.** A part of a road got that share of its waits.

**Fix.** One that leads through a marked signal gets them all.

**Cost.** None. Unmarked lights are still shared out by length.

**Test.** `tests/model/test_turns.py::test_a_line_that_begins_just_before_the_lights_meets_all_of_their_waits`
