# 289. A large commit was held whole in memory

**Status:** fixed

**Found by:** reading the code for bug 138

**How it showed.** A commit that deleted all rows of a 1.15 GB store took 1,205 MB of memory, though 64 MiB was meant
to be the limit. It was never released.

**Cause.** SQLite reads the last byte of `cache_spill` as a switch too, so 16,384 turned early writing off.

**Fix.** The store lets SQLite write early once the journal passes 64 MiB. First it makes a spare with every page of
the file, so the journal never has the only copy of one. That commit now takes 97 MB, and 10.3 s against 10.1 (one
run each). Killed at its end, with its journal removed, the store came back byte for byte.

**Cost.** Such a commit copies the store once. If under three times the store's size is free, it does not, and is
held in memory as before.

**What failed.** Nothing.

**Test.** `tests/store/test_journal.py`: `test_a_large_commit_is_not_all_kept_in_memory` and the two before it.
