# 725. A power cut while the list grew silenced sleepers for a lease

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** Two boxes lost power after two more were listed, and before those had run. No zone became whole.

**Cause.** Two sound disks of four were too few, and new disks counted for nothing.

**Fix.** Sound and blank tables add up if they are all of the keepers, or have one to spare. See [Blank
tables](../blank-tables.md).

**Cost.** With only one of the two new boxes running, the zone still waits.

**What failed.** Never adding the two kinds, which was the first rule.

**Test.** `tests/deposits/test_standing.py::test_a_power_cut_between_listing_new_boxes_and_starting_them_loses_nothing`.
