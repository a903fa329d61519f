# 445. Over a 170 ms round trip, every trip of the Python client failed

**Status:** partly fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** Through a relay that adds 85 ms each way to a TLS listener, 20 of 20 questions were answered,
and 20 of 20 trips raised `Unavailable`. 0.5.0 does the same.

**Cause.** The handshake and the request together took longer than the deadline. Cancelling the call closed its
connection, so the next trip began from nothing again.

**Fix.** Unless the node is known to be near, a missed trip's request goes on after its caller has been told, and
leaves its connection for the next. At most 16 do so, for 5 s each.

**Cost.** A far node may finish a trip that nobody waits for.

**What failed.** Nothing else was tried. The trip that must connect is still missed: the first, and one after
15 s without any. Keeping idle connections for longer would leave a phone more dead ones after a change of network.

**Test.** `tests/client/test_far_trips.py`, in which what is left is expected to fail. The finder's script now has
19 of 20 trips answered.
