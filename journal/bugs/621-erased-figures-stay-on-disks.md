# 621. Erased figures stayed on keepers' disks

**Status:** fixed

**Found by:** the independent test of keepers, and the independent test of the operator's tools

**How it showed.** They were there after 70 s on a full box and on one that had restarted alone, and for good on one that started
retired or suspended.

**Cause.** Deleting waited for a stuck write, for the common clock, or for a seat.

**Fix.** Erasing writes pass a stuck one. Rows that cannot be dated are still cut down or deleted. A retired box hands over and
deletes, one with no seat deletes at once, and a suspended one after a lease.

**Cost.** A full disk loses the soundness of the zones that it blots.

**What failed.** Letting every write pass would have blotted renewals too, and so lost deposits on a full disk.

**Test.** `tests/deposits/test_keepers_clocks.py`, `tests/deposits/test_handover.py`,
`tests/deposits/test_real_nodes.py::test_a_suspended_box_deletes_riders_figures_when_they_lapse`.
