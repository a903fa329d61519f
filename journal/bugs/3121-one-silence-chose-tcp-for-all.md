# 3121. With `tcp_port`, a short outage leaves a phone offline for good

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `load/phone_never_returns_to_udp`

**How it showed.** The first seed was down, and the phone's network passed UDP but not TCP. After 8 s with no signal it never linked again, and its erased answer was vouched for.

**Cause.** Any two unanswered calls moved every address to TCP. UDP got one knock in 0.2 s, which always went to the dead box.

**Fix.** A packet skips UDP only while its own address is answering over TCP. [The design](../tcp.md#after-090-a-choice-for-each-address).

**Cost.** While UDP is in doubt and TCP has not answered, each packet is sent twice. A dead box is also called over TCP.

**Test.** `tests/fleet/test_paths.py`, which draws the round trip, the largest packet and the blocked path. Also `tests/fleet/test_fallback.py`.
