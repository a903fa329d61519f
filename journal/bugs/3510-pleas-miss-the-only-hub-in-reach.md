# 3510. A phone with few tickets seldom pleads with the one hub in its reach

**Status:** fixed

**Found by:** the story of a slow phone, seeds 21 and 24, after other changes had moved its draws

**How it showed.** A phone could reach one box of 16, over a path of 6 s. A worse answer was still vouched for when the story ended, a second after the grace of its better offer.

**Cause.** It had joined just before a rush, and a phone fetches no spares' tickets while its entry is full. So it had two tickets, where others have eleven.
Each round of pleas went to those two hubs, and through two of the other 14, drawn at random. Over that path only the first round is in time. In 0.9.0 these seeds happened to give it all its tickets.

**Fix.** While no hub answers, such a phone gives its first urgent plea to every hub for which it has no ticket, to be passed on. It does so once in a grace, among up to 32 hubs.

**Cost.** Up to 30 more small packets for such a change, and as many between the hubs.

**What is left.** By the code, a phone with ten tickets or more pleads only with those hubs while none answers, as before. That was not tried.

**Test.** `test_no_copy_outlasts_the_grace_of_a_slow_phone` in `tests/sim/test_copies_grace.py`
