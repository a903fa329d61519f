# 821. With `mode = "walk"`, a time that is impossible on foot was published

**Status:** fixed

**Found by:** the independent test of the store, as a lead

**How it showed.** A drive was accepted, and answered for walkers until its road was next learned again.

**Cause.** The API judged a time without the config's mode, and only a relearning left impossible times out.

**Fix.** The API refuses it, and the store leaves it out however it is learned.

**Cost.** An import of 50,000 rows took 2.26 s against 2.15, with all the store's other changes.

**Test.** `tests/store/test_joined_roads.py::test_a_time_that_is_impossible_in_the_devices_mode_is_not_published`
