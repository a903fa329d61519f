# 199. One road that met another by chance put a new origin in doubt

**Status:** fixed

**Found by:** `bench.schedules`, at seed 21393

**How it showed.** Phones with another origin were never answered for, and the schedule did not recover.

**Cause.** The fix of bug 140 took a single road that the move put on another's place for an overlap of two
grids.

**Fix.** It takes more than two.

**Cost.** None.

**What failed.** Nothing.

**Test.**
`tests/sim/test_other_maps.py::test_one_road_that_meets_another_by_chance_puts_no_new_origin_in_doubt`.
