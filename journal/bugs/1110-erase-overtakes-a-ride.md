# 1110. An erase overtook a ride that had come before it

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** An app sent a ride, gave up waiting, and erased everything. The erase reported 0, and 1,437 legs were then stored and shared.

**Cause.** A ride took its place among observations and erases only once it was matched.

**Fix.** It takes its place when it arrives, and an erase waits for the rides before it.

**Cost.** Observations that follow such an erase wait for that matching too.

**Test.** `tests/rides/test_order.py`
