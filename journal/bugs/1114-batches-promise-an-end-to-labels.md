# 1114. `ca batches --new-map` promised that labels would end in 140 s

**Status:** fixed

**Found by:** the script for bug 11, run again

**How it showed.** After a changed CSV, `hivewise wait` had not returned in 600 s.

**Cause.** Since the fix of 914, dropped deposits are labelled for a lease. The guide said so, but the command did not.

**Fix.** It says so, and names `ca lost --all`.

**Cost.** None.

**Test.** `tests/operating/test_batches.py`
