# 680. An embedded node with no HTTP refuses a second event loop

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Every question from another loop, or from a forked child, got `unavailable`.

**Cause.** Such a client dialled the node, which had no listener.

**Fix.** Questions and calls are handed across to the node's loop. A forked child, which has no node, gets `NotAllowed` and the reason.

**Cost.** None for the node's own loop.

**What failed.** A test had asserted the refusal. It now asserts the answer.

**Test.** `tests/client/test_embedded.py::test_without_http_nothing_listens_and_a_caller_out_of_reach_is_told_why`, and the forked child in `tests/client/test_plain_mistakes.py`
