# 1116. A long road of a CSV that is joined to a short one can get no successor

**Status:** fixed

**Found by:** [the store's seeded test](../store-machine.md), on a fresh seed

**How it showed.** `map build` gave none to a road of 2,300 m that was joined to one of 100 m. Its trip was set aside.

**Cause.** The joined road was within 5% of the long one's length, so that one was in doubt, and roads in doubt were given no successors.

**Fix.** They are sought for every lost road. Runs that match road for road are still left in doubt.

**What failed.** This [had once matched streets to their other direction](../comparing-maps.md). In 3,600 exports of made-up towns, none of 149 successors is now wrong.

**Test.** `tests/store/test_winding.py::test_a_life_in_which_a_long_road_is_joined_to_a_short_one`
