# 414. A clock that is behind turned a changed road's answer back

**Status:** fixed

**Found by:** an independent test of the model, as a lead

**How it showed.** A road went from 15 to 25 s. With the clock then a year behind, the store said 15 to 17 s for five to
eight days. It now says 24 to 26 s.

**Cause.** Every trip that the clock had gone back over was put on one day, where the trips lost their order.

**Fix.** They move back by as much as the clock did.

**Cost.** None measured.

**What is left.** If the history reaches back further than the clock went, the trips that move are mixed with those
before them. With the clock four or eight weeks behind, a road that an erase made the store learn again said 17 s.

**What failed.** Moving every trip was not chosen: after a clock that was ahead, true trips would look old for good.

**How it ended.** The earlier trips now move back too, but only as far as keeps them in order. A clock that was ahead left a gap, so there they stay.

**Test.** `tests/store/test_false_dates.py::test_a_clock_that_is_a_year_behind_does_not_turn_an_answer_back` and the test after it.
