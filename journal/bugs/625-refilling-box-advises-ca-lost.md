# 625. A box that was only refilling advised `ca lost`

**Status:** fixed

**Found by:** the independent test at real sizes

**How it showed.** With three of four keepers whole, the fourth said that half of the disks were missing.

**Cause.** It inferred that from 30 s of catching up.

**Fix.** The 30 s count from when any fellow last had more to give.

**Cost.** None known.

**What failed.** Nothing.

**Test.** `tests/deposits/test_handover.py::test_a_box_that_is_only_refilling_does_not_say_that_disks_are_missing`.
