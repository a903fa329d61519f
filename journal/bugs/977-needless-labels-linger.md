# 977. Labels begin or linger with no need

**Status:** open

**Found by:** the project's own measurements of 0.7.0

**How it showed.** A box that stalls for a few seconds labels the best answer for 130 s. Labels also lasted through [a whole test of `metropolis`](../labels-before-play.md), and were on a quarter of answers a minute after a surge.

**Cause.** A hub takes its own stall for a cut. The other cases are not traced.

**What failed.** Forgiving a pause of under 7 s, as 0.6.0 did, [was not tried](../sectors.md).
A cut can begin and end within the stall, and an offer then has only the rest of its 10 s to arrive. That is less than a phone takes to repeat it, so labels could be missing.

The lab waits for labels to end because a sleeping city is initialised before its phones join, so a stall during the joins labels the first two minutes of play.

**Test.** `tests/known/test_lost_answers.py::test_a_box_vouches_again_soon_after_a_stall_of_five_seconds` is expected to fail. The untraced cases have no test.
