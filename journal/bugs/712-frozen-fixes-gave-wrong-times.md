# 712. A receiver that repeated its place in a tunnel gave wrong times

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** With a fix every 15 s, a tunnel of 100 s was stored as 12.6 s, and the road before it as 198 s.

**Cause.** Any leap of under 70 m/s was believed, even from a standstill.

**Fix.** Repeats of one place are dropped if the step after them is half as fast again as any of the five before and after. They are then a gap like any other.

**Cost.** With the new rule for stops, Porto's 1,000 taxi trips time 51,467 legs, against 51,464.

**A wrong guess.** This was thought to explain the 115 of those trips that have a leg of over 130 km/h on a slow street. There are now 116, so it does not. They are not traced.

**Test.** `tests/rides/test_matching.py`
