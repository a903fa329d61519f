# 75. A small MTU was never reported once a phone had a ticket

**Status:** fixed

**Found by:** the independent test of links and the node's runtime

**How it showed.** Behind a path that dropped packets over 1,100 bytes, a phone was ready with no warning, and
its offers never arrived.

**Cause.** Resuming needs only small packets, and the path was checked only while the node was not ready.

**Fix.** When a large chunk to a dialled peer has been resent three times, the node checks that path with a
full handshake, at most once in two minutes. It then warns with `large_packets_lost`. Such a path is still
below the documented MTU, and carries no large summary.

**Cost.** At most one more handshake in two minutes.

**What failed.** Waiting for seven resends: a phone replaces a silent link before then.

**Test.** `tests/secure/test_upkeep.py::test_a_small_mtu_is_named_on_a_link_that_is_open_already`. Its script
passes on an installed build.
