# 2840. A slow phone whose entry was lately strained sends no pleas

**Status:** open

**Found by:** telling the story of [bug 2620](2620-a-copy-outlasts-the-grace.md) with other delays

**How it showed.** In a rush among 15 boxes, a phone with a better offer reaches one box, and its packets take 3 s each way. On 1 of 12 seeds the worse answer was still vouched for when the story ended, 11 s after the offer.
With 2 s each way at the box instead, that seed was late by 0.01 s.

**Cause.** For 55 s after a hub has said that it is strained, a phone takes every hub for busy. On a list of up to 100 it then sends no plea, since a busy hub acts on a nudge.
But this hub is not busy, and so a nudge does nothing there. In the trace it got nudges and no plea. On a longer list the phone pleads only once its pings are answered, which is too late for such delays.
By reading, it also tells only two busy hubs there, which may both be on one side of a cut.

**Fix.** None is shipped. Having a phone with a change spare only the hubs that have turned it away mends that seed, with over 2 s to spare at both delays.
But a hub that is too far behind to answer looks like a slow path.
So in a surge each stranded phone with a change would send up to 12 more packets a second, to hubs that are already dropping them. That needs measuring in the surges first.

**Test.** Expected to fail in `tests/known/test_copies_grace.py`.
