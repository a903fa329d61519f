# 579. A rider from before a new light bears out one who met only green

**Status:** limit

**Since 0.6.0.** The test passes where the map marks the `signal`. On a map with no marks, two vans give nearly the same answers.
Letting two newer riders put the old one out mended this case, and took the vans' from under 60 s to 103 s for a road of 40 s.

**Found by:** the independent test of the final fixes

**How it showed.** One rider drove 120 roads of 40 s seven times, 20 weeks ago. Two now wait at a light on most of their four trips, and a third
met only green. On 95 roads the consensus was under 60 s with no label, against 64 in 0.5.0, and 78 just before the fix of 575.

**Cause.** By the code, the old rider's `count` of 6 keeps the third from being left out for having met only green.

**Fix.** None.

**Cost.** None.

**What failed.** Letting no older rider bear a newer one out was bug 575. Two vans on a clear road give nearly the same answers.

**Test.** `tests/model/test_few_uneven_trips.py::test_a_rider_from_before_a_new_light_bears_out_nobody_who_met_green` is expected to fail.
