# 709. One reset clock and one dead box ended all receipts

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** Two of three boxes returned, ten minutes apart by their clocks. No erase got a receipt.

**Cause.** With no majority the clock stayed unknown, and nothing was saved.

**Fix.** Once receipts are due, they wait 4 s for a majority, and then go on with a doubt, as in bug 613.

**Cost.** As for that bug.

**What failed.** Nothing.

**Test.** `tests/deposits/test_keepers_clocks.py::test_one_reset_clock_and_one_dead_box_do_not_end_receipts`.
