# 3131. With `tcp_port`, no relay stands in while the boxes are down

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `load/tcp_port_stops_relays_standing_in`

**How it showed.** None of 45 questions was answered.

**Cause.** Dead boxes were taken for blocked UDP, so calls to relays went to a TCP port on which none listens.

**Fix.** That of [3121](3121-one-silence-chose-tcp-for-all.md).

**Test.** `tests/fleet/test_fallback.py`.
