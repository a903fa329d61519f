# 914. Editing an unpublished map dropped deposits with no label

**Status:** fixed

**Found by:** an earlier audit of deposits, which recorded it as a limit

**How it showed.** Sleepers' roads became an unlabelled `unknown`.

**Cause.** The edited file is a new register, as in bug 616.

**Fix.** As for that bug.

**Cost.** Labels for a lease after each such edit, or `ca lost --all`.

**What failed.** Nothing.

**Test.** `tests/deposits/test_pasts.py::test_a_new_register_is_a_loss_unless_there_were_no_deposits`.
