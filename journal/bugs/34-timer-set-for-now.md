# 34. A waiting question's timer was set for the present moment, again and again

**Status:** fixed

**Found by:** the independent test of a cluster under load

**How it showed.** A phone whose box was silent for 0.35 s during one trip spun for good, deaf to SIGTERM.

**Cause.** A question that waits behind others looks again after one round trip, and that had been measured as
0.

**Fix.** It waits at least a millisecond, and so does a phone's tick, whose time comes from a dozen places.
Every other timer in `routing/` was read: each has a constant floor, ends at a deadline, or is set once. [The
links' half](34-round-trip-of-zero.md) closes the same hole from below.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/routing/test_timers.py`. `load/trip_to_silent_box_hangs_phone` passes on an installed build.
