# 1464. A bollard closed a whole street

**Status:** fixed

**Found by:** the fifth independent test of the clients

**How it showed.** A straight street of 400 m ended at a bollard. Built again, the map shut all of it to cars, and its trips were set aside.

**Cause.** The fix for bug 952 shut the way as far as its next node, however far that was.

**Fix.** With no node within 10 m, `map build` adds one 5 m from the barrier. Its id comes from its two neighbours', so it is the same in every build.

**Cost.** Such a street is 5 m shorter, and `--after` lists it as redrawn.

**What failed.** Nothing.

**Test.** `tests/maps/test_osm.py::test_a_barrier_shuts_only_a_few_metres_of_a_long_street`
