# 1011. A running phone was not told that its deposit had been cut down

**Status:** fixed

**Found by:** the third independent test of the core, and that of the operator's tools

**How it showed.** Its roads were refused until its renewal: after a fast clock, or after deposits were turned off and on if it ran
0.7.0 or its hub had a new disk.

**Cause.** Only a longer lease voided receipts, only at that box, and in a field that 0.7.0 lacks.

**Fix.** So does a guess that ages deposits by a quarter of a lease. Fellows pass the time on, and it is told as a loss too.

**Cost.** A running phone deposits again for each batch of boxes that gets a longer lease.

**What failed.** Nothing.

**Test.** `tests/deposits/test_keepers_clocks.py::test_a_running_phone_deposits_again_what_fast_clocks_have_ended`.
