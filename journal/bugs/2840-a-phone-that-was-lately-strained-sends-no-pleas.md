# 2840. A slow phone whose entry was lately strained sends no pleas

**Status:** fixed

**Found by:** telling the story of [bug 2620](2620-a-copy-outlasts-the-grace.md) with other delays

**How it showed.** In a rush among 15 boxes, a phone with a better offer reaches one box, and its packets take 3 s each way. On 1 of 12 seeds the worse answer was still vouched for when the story ended, 11 s after the offer.
With 2 s each way at the box instead, that seed was late by 0.01 s.

**Cause.** For 55 s after a hub has said that it is strained, a phone takes every hub for busy. On a list of up to 100 it then sends no plea, since a busy hub acts on a nudge.
But this hub is not busy, and so a nudge does nothing there. In the trace it got nudges and no plea. On a longer list the phone pleads only once its pings are answered, which is too late for such delays.

**Fix.** A phone with a change spares only the hubs that have turned it away. That mends the seed, with over 2 s to spare at both delays.

**Cost.** A hub that is too far behind to answer looks like a slow path, so a stranded phone with a change may send it up to 12 more packets a second, for 6 s.
No cost showed in `bench.surges`' ninefold city of four boxes, altered so that 0, 3, 10 or 30% of waking phones bring a change. In seven pairs of runs the counts of good and vouched answers were the same.
It was not measured alone on real processes, or on over 100 boxes.

Those runs also showed that [changes slow the recovery from a surge](972-overload-misses-its-aims.md).

**Test.** `tests/sim/test_copies_grace.py`
