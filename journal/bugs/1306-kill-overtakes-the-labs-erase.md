# 1306. `lab replay` stopped if a kill overtook an erase

**Status:** fixed

**Found by:** a test on real processes, which failed once on a crowded machine

**How it showed.** The run ended with `Server disconnected`.

**Cause.** Each event is a task of its own, and only a start held up a device's later events.

**Fix.** An erase does too. And a node that is still starting is waited for, before it is told to erase or to reload.

**Cost.** Such a kill comes later than the world says, and `events.csv` has its true time.

**What failed.** An erase waits up to 2 s for its receipts. So the delayed kill then met a revocation's reload, and ended the run in the same way. A node that is stopped during a call is now let go.

**Test.** `tests/cluster/test_replay.py::test_a_kill_waits_for_an_erase_that_came_first`
