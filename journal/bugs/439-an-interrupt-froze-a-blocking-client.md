# 439. An interrupt could freeze a `BlockingClient` for good

**Status:** fixed

**Found by:** the independent test of the fix of 431

**How it showed.** After some hundreds of interrupts at the start of calls, every later call waited for ever. 0.5.0 did
the same.

**Cause.** A handler that raised inside a `Future`'s own code left its lock held, and the client's loop then waited for
it.

**Fix.** The loop hands over a result by releasing a bare lock, and never waits for one.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_an_interrupt_at_any_point_of_a_blocking_call_leaves_the_client_working`.
