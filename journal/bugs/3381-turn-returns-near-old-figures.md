# 3381. A turn's trips can return to within a step of an older figure's

**Status:** open

**Found by:** the generative test of [3166](3166-day-one-trip-from-turn.md)

**How it showed.** On 4 of 400 made-up roads, two figures of one turn, two or more steps apart, rested on nearly the same trips.

**Cause.** A day that gains and then loses its own figures takes its trips out of each turn, and puts them back. Earlier figures of over 12 trips are not kept.

**What may mend it.** Keep those too. That could make a busy cell several times larger, and was not built. Rounding still covers one trip among so many.

**What failed.** Keeping the figures of up to 12 trips, and those that a waiting turn is near, took the roads from 122 to 4.

**Test.** Expected to fail: `test_nor_does_a_turn_return_to_nearly_the_trips_that_it_had_two_steps_ago` in `tests/model/test_mixes.py`.
