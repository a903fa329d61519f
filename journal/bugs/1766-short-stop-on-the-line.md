# 1766. A stop of under 5 minutes on a mapped road counts as its time

**Status:** partly fixed

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** Three minutes on a school's service road gave that road 208 s, where it takes 27. The street beside it kept its true time.

**Cause.** The rider never left the road's line, so the fixes are those of a queue.

**Fix.** A service road is not timed if the rider stood on it for over 10 s. Standing is the time that half of the usual pace does not explain, so a crawl still counts.
So do 30 s more at its end, to give way, a bus's stops, and a queue within 100 m of lights or a level crossing, or 500 m of a ferry.

A segment does not say that it is a service road, and a new mark would change the map's digest and what older phones read. But a map gives such a road 20 km/h, so the rule takes every road for cars that is no quicker.

| Ways | Leipzig | Porto | Andorra |
| --- | ---: | ---: | ---: |
| Service roads that are missed, for a higher limit | 172 of 5,533 | 4 of 1,556 | 4 of 440 |
| Streets that are as slow, and so treated alike | 505 of 12,714 | 780 of 9,066 | 28 of 1,759 |

**Left.** A stop on a service road with a higher limit, and one at the kerb of a street, which has the fixes of a queue.

**Cost.** A true wait on such a road, as at a barrier, is lost. With the fixes for 1764 and 1765, Porto's taxis have 51,068 timed legs, against 51,069.

**Test.** `tests/rides/test_misleading.py`. What is left is expected to fail in `tests/known/test_wrong_matches.py`.
