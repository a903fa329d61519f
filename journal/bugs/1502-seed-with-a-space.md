# 1502. One seed with a space in it stopped every node for good

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** `ca serve --seed '192.0.2.1 :7400'` was accepted. Each node that visited could then never start again, even once the service was mended.

**Cause.** An address could hold a space, the node's file of seeds was split at spaces, and what it held was checked as part of the config.

**Fix.** No address may hold a space. A seed from the service that is no address is a warning, and the node goes on with the others.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/enrolment/test_running.py::test_a_node_starts_though_it_was_once_given_a_seed_that_is_no_address`, and a case in `tests/client/test_sockets.py`
