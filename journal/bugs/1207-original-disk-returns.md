# 1207. A box's own disk came back after its backup had run, and revived an erase

**Status:** fixed

**Found by:** the fourth independent test of the operator's tools

**How it showed.** A box's backup ran on a spare, and saved an erase. The first machine then returned, and with a keeper that had been paused it vouched for the erased answer.

**Cause.** Fellows remembered a box's first disk, and in memory its last. The first one's return looked like no change.

**Fix.** They save the last four too. A disk that a fellow has seen replaced counts as lost.

**Cost.** A few numbers for each fellow. A box that goes back to its own disk fills up again from its fellows.

**What failed.** Nothing. If no fellow in reach has met both disks, this is [bug 918](918-cut-off-keeper-looks-dead.md).

**Test.** `tests/deposits/test_forgetting.py::test_a_disk_that_comes_back_after_another_has_run_in_its_place_counts_as_lost`
