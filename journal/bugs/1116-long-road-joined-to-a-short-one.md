# 1116. A long road of a CSV that is joined to a short one can get no successor

**Status:** open

**Found by:** [the store's seeded test](../store-machine.md), on a fresh seed

**How it showed.** `map build` gave none to a road of 2,300 m that was joined to one of 100 m. Its trip was set aside.

**Cause.** Not traced further.

**Fix.** None.

**What failed.** No fix was tried.

**Test.** `tests/store/test_winding.py::test_a_life_in_which_a_long_road_is_joined_to_a_short_one` is expected to fail.
