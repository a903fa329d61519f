# 66. A node with two uplinks was cut off for good when one went down

**Status:** fixed

**Found by:** the independent test of links and the node's runtime

**How it showed.** After its first interface went down, a node with `advertise` had no neighbours, and no send
failed.

**Cause.** Every packet to a peer left from the address that the peer had last called. Linux accepts the
address of an interface that is down, so replies went nowhere.

**Fix.** Dials and pings leave from the address that the system chooses, and their replies renew the entry.
`network_changed` forgets all entries.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/links/test_machines.py::test_a_call_leaves_from_the_address_that_the_system_chooses`. Its
script passes on an installed build.
