# 1272. A rare turn's occasional queue was spread over all trips

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Riders queued for 200 s on 3 of 9 left turns, and never in 45 trips straight on. The left turn's `high_s` was 118 s for about 280.

**Cause.** The two were compared by their means, and the queues made the turn's own error too wide.

**Fix.** They also differ if three or more of one lie beyond all of the other, which luck would do under 1 time in 50.

**Cost.** None seen.

**Test.** `tests/model/test_turns.py::test_a_rare_turn_keeps_a_queue_that_it_meets_now_and_then`
