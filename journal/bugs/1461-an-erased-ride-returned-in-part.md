# 1461. An erased ride returned where it had not been timed

**Status:** fixed

**Found by:** the fifth independent test of the clients

**How it showed.** `ride` was given the files of erased journeys again, and stored and published the roads that a new edition, or this release's matcher, could now time.

**Cause.** Only the moments of stored legs were noted.

**Fix.** An erase that takes a ride's last leg, and names no place, leaves a keyed hash of its trace's digest, or of the name that 0.7.0 made from that. `ride` then leaves out all of it, in that mode and weather.

**Cost.** 8 bytes a ride. As since bug 115, a better export of an erased ride needs `--with-erased`. The refusals and the manual that advise the erase now say so.

**What failed.** The journey's name would not do. An app may use it again, and a ride of 0.7.0 comes back under another.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_a_ride_that_is_erased_whole_is_known_by_its_trace`, and `tests/rides/test_commands.py::test_a_file_does_not_bring_its_erased_legs_back`
