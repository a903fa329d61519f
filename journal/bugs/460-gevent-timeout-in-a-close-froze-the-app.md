# 460. Under gevent, a timeout during a client's close froze the app at the next open

**Status:** fixed

**Found by:** the independent test of the store's fixes, fifth pass

**How it showed.** A greenlet opened and closed clients inside `gevent.Timeout`. After one to three timeouts the process
spun, and no other greenlet ran. It came with the fix of 422, and was never released.

**Cause.** An exception in `Thread.join` makes Python mark the thread as stopped. The next client joined it to wait for
the stopping loop, which returned at once, so the loop never got its turn.

**Fix.** It waits for an event that the loop's thread sets last.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/client/test_green_threads.py::test_a_client_waits_for_a_stopping_loop_whose_join_was_interrupted`.
