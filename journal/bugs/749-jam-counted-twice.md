# 749. A route counted a jam twice

**Status:** fixed

**Found by:** the independent test of these fixes

**How it showed.** `now` was 205 s, and a route over that one road 296 s.

**Cause.** The jam's trips had entered the box's model as stops, and `now` scaled those too.

**Fix.** A delay first raises the trips that kept moving, and the slow ones only once it has passed them.

**Cost.** On a road with stops, `now_factor` is of the geometric mean, and not of each figure.

**Test.** `tests/now/test_levels.py::test_a_jam_whose_trips_are_in_the_model_already_counts_once`.
