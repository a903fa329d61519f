# 3132. A phone that wakes to forgotten TCP connections refuses for 5 s

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `clients/forgotten_tcp_connection_refuses_for_seconds`

**How it showed.** After a freeze of 22 s, 16 questions in a row were refused, and the later ones were labelled.

**Cause.** A silent connection was kept for 3 s, and those to the spares were as old.

**Fix.** One that has been quiet for 15 s is replaced at the next call or loss.

**Cost.** Over TCP, the first question after a rest takes one more round trip.

**Test.** `tests/fleet/test_fallback.py`.
