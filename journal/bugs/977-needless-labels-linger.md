# 977. Labels begin or linger with no need

**Status:** partly fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** A box that stalls for a few seconds labels the best answer for 130 s. Labels also lasted through [a whole test of `metropolis`](../labels-before-play.md), and were on a quarter of answers a minute after a surge.

**Cause.** A hub's spell ends 3 s after the beginning of the last epoch in which it heard a quorum. That epoch may be a second old when a stall
begins, and the next heartbeat comes up to half a second after it. So 2 s was enough on two seeds of five, and 2.5 s on all. Its tables were whole again
within 8 s. The rest of the 130 s was for offers that a cut might have hidden meanwhile.

The lab waits for labels to end because a sleeping city is initialised before its phones join, so a stall during the joins labels the first two minutes of play.

**Fix.** One stall in 130 s is excused, if the hub was out of touch for at most 5.5 s in all, which a stall of 4 s is. It must still become whole again.
An offer that stood for a grace has then had 4.5 s, and so one piece that is longer than a phone's round of pings. With a cut that filled
the stall, no label was missing in 300 stories.

**Cost.** Little is left to spare for a packet that is lost just then.

**What failed.** Excusing other hubs' absences too was rejected on paper. An absence is noticed 2 to 3 s late, so little could be excused, and nothing shows that it was a stall.

**What is left.** A longer stall, or a second one, costs 130 s. From 10 s on that is the promise's own price. Other keepers label what the box relays. The labels after a surge are not traced.

**Test.** The last two in `tests/sim/test_short_pauses.py`. `tests/known/test_lost_answers.py::test_a_box_vouches_again_soon_after_a_stall_of_five_seconds` is expected to fail.
