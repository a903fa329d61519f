# 3136. A busy keeper whose disk fills keeps erased figures

**Status:** fixed

**Found by:** an independent tester, with `keepers/disk_that_fills_keeps_erased_figures`

**How it showed.** Figures that were erased in the 2 s before the disk filled stayed in the file for as long as it was full.

**Cause.** Replaced rows were overwritten only after a write that succeeded. So were the rows of a restored file.

**Fix.** A write that fails overwrites both, which takes no room.

**Test.** `test_a_disk_that_fills_at_any_step_loses_what_was_erased_and_no_more` and `test_a_restored_file_on_a_full_disk_loses_its_figures` in `tests/deposits/test_erasing.py`.
