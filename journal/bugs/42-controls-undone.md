# 42. Confirmed controls were undone

**Status:** fixed

**Found by:** the independent test of the store, and of the operator's tools

**How it showed.** Private and erased roads were shared again: after a restart on a disk that had turned
read-only, after restoring two backups in turn, and after restoring the backup from before the upgrade.

**Cause.** A failed save was confirmed, and did not move the stamp. A restore lowered the stamp, which then
trusted any higher serial. Files of 0.4.0 had no note, so their copies passed for originals.

**Fix.** A control that cannot be saved takes effect, moves the stamp, and fails with 507. Serials follow the
clock and never fall, and a stamp vouches only for its own. A file with no note is a copy if its change time
is not its modification time, and a folder with no notes is one if its `lock` is newer than its model's version.

**Cost.** A change of owner or mode under 0.3.0 or 0.4.0 may count as a restore at the upgrade. So may
a `lock` that was deleted, if the model has not changed since.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_second_backup_is_trusted_no_more_than_the_first`,
`test_the_stamp_tells_of_controls_that_a_failed_disk_refused`,
`tests/store/test_order.py::test_a_control_that_cannot_be_saved_holds_and_is_not_confirmed`, and
`tests/store/test_former_releases.py::test_a_backup_from_before_the_upgrade_shares_nothing`. Its scripts pass
on an installed build.
`test_a_backup_of_0_4_0_without_its_file_times_shares_nothing` covers the `lock`.
