# 3122. TCP never links at a round trip of over 1 s

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `load/slow_tcp_phone_never_connects`

**How it showed.** A phone whose UDP was blocked had no link in 60 s, and its erased answer was vouched for. `clients/tcp_never_links_at_a_round_trip_of_a_second` shows the same.

**Cause.** A connection had 1 s to open. From 1.5 s on, the box's packets would also have been dropped as late, since the round trip was not allowed for.

**Fix.** A connection has as long as a dial, and a box's hosts are tried side by side. The time that it took to open is added to each later wait.

**Test.** `tests/fleet/test_paths.py`, which draws the round trip, the largest packet and the blocked path. Also `tests/fleet/test_fallback.py`.
