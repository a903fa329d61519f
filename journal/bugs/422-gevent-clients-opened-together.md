# 422. Under gevent, clients that were opened at the same time said that they were closed

**Status:** fixed

**Found by:** the independent test of the store's fixes, fourth pass

**How it showed.** Eight greenlets each opened a `BlockingClient`, and seven raised "this client is closed". 0.5.0
failed with another error.

**Cause.** Starting a thread yields under gevent, so each made a loop before the first one ran (448).

**Fix.** The new thread looks again for a loop to share before it makes one. It waits for one that is stopping.

**Cost.** Opening a client waits for its thread's choice.

**What failed.** A lock was not chosen: one that is made before gevent's patching would block every greenlet.

**Test.** `tests/client/test_green_threads.py::test_a_client_shares_a_loop_that_began_while_its_thread_was_starting`.
