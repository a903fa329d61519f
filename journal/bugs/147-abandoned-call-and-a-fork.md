# 147. An abandoned call still undid a later one, if the app had forked

**Status:** fixed

**Found by:** the independent test of the model's and the clients' fixes

**How it showed.** A worker was forked while `control(share=True)` waited for a paused node. That call then
took effect after an acknowledged `share=False`.

**Cause.** The worker held a copy of the connection, so closing it told the node nothing.

**Fix.** A client's sockets are closed in a forked child, as the node's are.

**Cost.** It needs aiohttp 3.12.

**What failed.** Nothing.

**Test.** `tests/client/test_odd_apps.py::test_a_forked_worker_keeps_no_abandoned_call_open`.
Its script passes on an installed build.
