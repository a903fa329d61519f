# 193. An expert's reply that a newer one had overtaken stood as its opinion

**Status:** fixed

**Found by:** the independent test of the core under load, from the code

**How it showed.** In simulation, an expert published between two replies, and the first came last. 20 s later
the `consensus` still had its earlier answer.

**Cause.** A keeper took any other stamp for a newer one. The agent's report of the change had come between the
two replies, when it was no news, and so nothing marked the old answer.

**Fix.** A reply with a lower stamp is not held, unless its ask was sent after the newer reply came.

**Cost.** A query that waited for that reply goes on without it.

**What failed.** Nothing.

**Test.** `tests/routing/test_leases.py::test_a_reply_that_a_newer_one_has_overtaken_is_not_held`.
