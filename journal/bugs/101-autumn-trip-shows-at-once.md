# 101. A fresh trip was on offer 4 s after its end, in autumn's repeated hour

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** Of a drive from 01:20 to 02:48 summer time, only 48 of 88 legs were held back.

**Cause.** The offset was dropped on arrival, and the legs after 02:00 were given their later reading. That
opened a gap of an hour, so the earlier legs looked like an old trip.

**Fix.** A time that the clock shows twice keeps its offset. One sent with none spans both readings, so it
joins the legs before it and waits from the later.

**Cost.** Format 4 has a column for the offset, empty in all other hours.

**What failed.** Nothing.

**Test.** `tests/store/test_clock_changes.py::test_a_drive_that_ends_in_the_repeated_hour_waits_whole`.
