# 431. An interrupted blocking call went on, and undid a later erase

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Ctrl-C interrupted `BlockingClient.observe` of 50,000 trips. The app erased everything, and 8 s later
the phone held them all. 0.5.0 did the same.

**Cause.** The caller's wait raised, but its task went on sending, so the node saw no hang-up (43).

**Fix.** The task is cancelled, and has ended before the call raises.

**Cost.** The exception may wait for that, up to 1 s.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_a_blocking_call_that_a_signal_interrupts_has_ended_when_it_raises`. Its
script passes on an installed build.
