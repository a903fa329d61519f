# 3567. Two stops that face each other were put on the same side of a turn

**Status:** fixed

**Found by:** an independent tester, with `enrol/turn_beyond_the_last_pair_of_stops`

**How it showed.** A line goes out and back on one street, and turns 200 m beyond its last pair of stops. The hop round the turn had almost no length, so it and the next were timed wrongly.

**Cause.** Each stop is as near to both passes of the shape, and the earlier pass won the tie.

**Fix.** In placing stops on a shape, a hop of under 100 m costs up to 5 m.

**Cost.** Build such a map of stops again, with `--after`. Facing stops that are over 100 m apart along the street still tie.

**What failed.** Nothing.

**Test.** `test_stops_that_face_each_other_are_on_their_own_sides_of_a_turn` in `tests/transit/test_timing.py`.
