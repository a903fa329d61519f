# 412. A former installation's suspension came back at a restore

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A suspended box was installed afresh, and given `--resume`. After a backup and a restore it was
suspended. It was never released.

**Cause.** The marks beside the data folder were lifted only if the present folder had one.

**Fix.** `--resume` lifts them all. Without it they stay, since the former folder may come back.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_resuming_lifts_the_suspension_of_a_former_installation`.
