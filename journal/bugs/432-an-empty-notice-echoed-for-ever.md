# 432. An empty notice of new runs was echoed for ever

**Status:** fixed

**Found by:** the test of made-up messages, when a new field changed its draws

**How it showed.** A faulty hub sent a `NewRuns` with no mark, in the receiver's own name. The simulated receiver hung.
No honest node sends one.

**Cause.** An echo is known by a bit in its marks, so an empty one was echoed in turn.

**Fix.** An empty notice is ignored.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/routing/test_fuzzing.py::test_an_empty_notice_of_new_runs_is_not_echoed`.
