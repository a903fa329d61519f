# 918. A rollback revives an erase while another keeper is only cut off

**Status:** open

**Found by:** the project's own review of 0.7.0

**How it showed.** One of three keepers is cut off, one missed an erase, and the third has its whole disk image rolled back. The erased answer is served again, though the erase had a receipt. Two keepers whose clocks were reset alike likewise serve a deposit after its lease. The promise allows either only after all keepers were down.

**Cause.** A keeper that is cut off looks like one that is down.

**What failed.** Nothing new was tried. The one known cure [costs three days of labels](../receipts.md) after each restart of two boxes in three.

**Test.** `tests/known/test_assumptions.py::test_an_erase_outlasts_one_keepers_rollback_while_another_runs_on` and `test_reset_clocks_stretch_no_lease_while_one_keeper_runs_on` are expected to fail.
