# 3129. A phone stays on a UDP path that drops large packets

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `field/phone_stays_on_udp_that_drops_large_packets`

**How it showed.** The path dropped packets of over 1,100 bytes, and carried TCP. All 30 erased answers were served 30 s later.

**Cause.** Only silence chose TCP, and any small packet ended that.

**Fix.** After losses a phone sends knocks of the full size, whose replies are as large. It turns to TCP while they go unanswered.

**Cost.** With `tcp_port`, a lossy link costs up to 2,400 bytes more every 3 s.

**Test.** `tests/fleet/test_paths.py`, which draws the round trip, the largest packet and the blocked path.
