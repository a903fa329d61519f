# 80. Erased trips stayed in the usual spread until midnight

**Status:** fixed

**Found by:** the list of known limits

**How it showed.** They went on shaping other roads' confidence.

**Cause.** The spread was worked out only at midnight.

**Fix.** An erase of trips that had been learned works it out again.

**Cost.** If it then changes, a phone's confidence moves in all zones at that moment, which may link its
aliases.

**What failed.** Nothing.

**Test.** `tests/store/test_rider_control.py::test_erased_trips_leave_the_usual_spread_at_once`. It has no
script.
