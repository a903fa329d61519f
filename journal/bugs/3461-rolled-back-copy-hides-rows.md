# 3461. A copy never read what a rolled-back copy enrolled with its clock behind

**Status:** fixed

**Found by:** reading the code for [bug 3186](3186-service-clock-put-back.md)

**How it showed.** In a test, a register was put back in place, so that it kept its id. The phone that it enrolled next never reached the other copy.

**Cause.** Row ids are times, and the new row's was below the last that the reader had seen.

**Fix.** A reader also names the run that had written last. The source knows where that run ended in its own file, and goes on from there at the latest.

**Cost.** A copy that was away for over 64 of the other's runs reads it all again, as each does once after the upgrade. Hubs still read retired keys by row alone.

**Test.** `tests/enrolment/test_gaps.py::test_a_copy_reads_what_a_rolled_back_one_enrols_with_its_clock_behind`.
