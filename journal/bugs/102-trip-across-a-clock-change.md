# 102. A drive across a change of the clocks was taken for two

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** A drive that began a minute before the change published its first road, and a long one
withheld roads 8 km from either end.

**Cause.** Legs were joined on the wall clock, which jumps by an hour.

**Fix.** They are joined on the city's clock without summer time. An app that sends no offsets in autumn's
repeated hour still gives two trips, since nothing tells its two hours apart.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_clock_changes.py::test_a_drive_across_the_change_is_one_trip`.
