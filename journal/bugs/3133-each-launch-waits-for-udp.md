# 3133. Where UDP is blocked, each launch's first route is refused

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `clients/first_route_of_each_launch_fails_over_tcp`

**How it showed.** Five launches of five got the map's time, with `no_route`.

**Cause.** Each start waited 0.3 s for UDP, of a route's 0.35.

**Fix.** The file `udp-blocked` remembers the block, and the next start sends by both paths at once.

**Test.** `test_a_launch_tries_tcp_at_once_where_udp_was_blocked` in `tests/fleet/test_tcp.py`.
