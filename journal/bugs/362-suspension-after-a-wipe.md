# 362. A suspension given after a wipe did not outlast a restore

**Status:** fixed

**Found by:** the independent test of the store's and the clients' fixes

**How it showed.** The data folder was lost, and the empty node was suspended. After a restore of both folders it
joined. 0.5.0 did the same.

**Cause.** The mark beside the folder is named after the folder's secret, and the empty folder had a new one.

**Fix.** A restored folder obeys any mark there. Lifting a suspension removes them all.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_suspension_after_a_wipe_outlasts_a_restore_until_it_is_lifted`.
