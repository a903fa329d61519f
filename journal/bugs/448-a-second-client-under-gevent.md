# 448. Under gevent, a second `BlockingClient` said that it was closed

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** After `monkey.patch_all()`, the first client worked and a second raised "this client is closed".

**Cause.** Each client ran a loop on a thread. gevent's threads are one real thread, which can run only one loop.

**Fix.** A client that finds another's loop running on its real thread shares it. The last to close stops it.

**Cost.** None with real threads, where nothing is shared.

**What failed.** Nothing. `embed` and forking were not tried under gevent.

**Test.** `tests/client/test_green_threads.py`, which needs no gevent. With gevent and a real node, two clients
asked and planned trips together, and one went on after the other had closed.
