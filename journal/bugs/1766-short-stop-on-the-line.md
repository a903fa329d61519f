# 1766. A stop of under 5 minutes on a mapped road counts as its time

**Status:** partly fixed

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** Three minutes on a school's service road gave that road 208 s, where it takes 27. The street beside it kept its true time.

**Cause.** The rider never left the road's line, so the fixes are those of a queue.

**Fix.** A service road is not timed if the rider stood on it for over 10 s. Standing is the time that half of the usual pace does not explain, so a crawl still counts.
So do 30 s more at its end, to give way, a bus's stops, and a queue within 100 m of lights or a level crossing, or 500 m of a ferry.

A map of 0.8.0 does not say which are service roads. But it gives such a road 20 km/h, so the rule takes every road for cars that is no quicker.

| Ways | Leipzig | Porto | Andorra |
| --- | ---: | ---: | ---: |
| Service roads that this misses, for a higher limit | 172 of 5,533 | 4 of 1,556 | 4 of 440 |
| Streets that are as slow, and so treated alike | 505 of 12,714 | 780 of 9,066 | 28 of 1,759 |

**Quicker service roads.** A road's line now has a mark for them. Older nodes pass it on unread, and a line with no mark keeps its bytes. An older map gets the marks when it is built again, and its roads keep their ids.
Porto's taxis have 51,060 timed legs with the marks and without, and Kubička's held-out tracks are matched as before.

**At the kerb.** In an independent test on Leipzig's streets, 39 of 40 stops of 170 s were stored as their road's time. Now any road is left untimed if a driver or cyclist stood on it for 150 s, beyond what a jam's pace explains,
and the 100 m before and after were clear, and the map has nothing to wait for. That leaves 16 of the 40, and 13 for stops of 270 s. It costs Porto's taxis 8 of 51,068 timed legs, and Kubička's tracks 9 of 5,008.
With 125 s, waits of 150 s at unmarked junctions were lost. A true wait of 3 to 5 minutes on a clear road, as at roadworks' lights, is now lost too.

**Left.** A shorter stop at the kerb, and a longer one within 100 m before lights or beside another wait.

**Proof.** A car that stands for a minute at the kerb is within a receiver's error of one that stands in the lane, behind a bus or at lights that the map lacks. One that parks before lights is as near to their queue.
The fixes and the map are the same, and only one of them is travel time.

**A second reader's verdict.** It holds for any stop that lights could explain. The line at 150 s is a choice, whose cost is given above, and is not proved to be the best.

**Cost.** A true wait on such a road, as at a barrier, is lost. With the fixes for 1764 and 1765, Porto's taxis have 51,068 timed legs, against 51,069.

**Test.** `tests/rides/test_misleading.py`. What is left is expected to fail in `tests/known/test_wrong_matches.py`.
