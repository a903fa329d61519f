# 722. `lab check` fails a sound run that has only the four documented files

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** It reported 330 breaches of promise 1.

**Cause.** With no `nodes.csv` every lease was taken as 0, and with no `receipts.csv` no deposit had ever been sent.

**Fix.** With no `nodes.csv` the lease is read from the deposited answers' age, up to the longest allowed. With no `receipts.csv` the report says that deposits' leases were not checked.

**Cost.** None.

**What failed.** The first fix found only the lease, and left half of the breaches.

**Test.** `tests/check/test_outside_runs.py::test_a_sound_run_passes_with_only_the_four_documented_files`
