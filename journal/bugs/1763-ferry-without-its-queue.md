# 1763. A ferry was timed without its queue where the map did not join its ramp

**Status:** fixed

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** On a map for cars alone, a ferry of 1,822 s got 303 s. Its ramp met the shore road between two junctions.

**Cause.** The match broke there, and a stop on the first road after a break was never a queue.

**Fix.** After a break, a queue is looked for from the last road before it.

**Cost.** [1063](1063-ferry-queue-taken-for-a-stop.md) now holds at such ramps too.

**Test.** `tests/rides/test_misleading.py::test_and_so_it_is_if_the_map_does_not_join_the_ramp_to_the_street`.
