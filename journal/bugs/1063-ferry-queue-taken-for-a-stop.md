# 1063. A ferry's queue was taken for a stop

**Status:** partly fixed

**Found by:** the third independent test of the clients

**How it showed.** Waits of over 5 minutes were dropped, and a trip of 1,074 s was given 641 s, with no label.

**Cause.** Only a stop on the ferry's own leg counted, and the queue is on the road before it.

**Fix.** A stop within 500 m of the quay, and an hour of boarding, counts for the ferry, unless the rider has since turned round or covered 100 m at a clear road's pace (6 m/s in a car). No queue boards that fast. From over 150 m back, the fixes must also show it creep on.

**Cost.** Parking within some 100 to 150 m of the ramp counts as a queue. So does a stop of under 20 minutes [by a crossing](1260-bridge-openings-were-dropped.md).
No rule can part those: a car that is parked there and one that waits there give the same fixes on the same map, and only one of them is travel time. Dropping both is the old bug, which took the long waits of every rider.
A wait that is further back, and is followed by a quick drive to the ramp, is dropped as before.

**The proof, exactly.** Take any ride whose fixes stand still on the road, within those distances and times, and then go on over the crossing or onto the ferry. In one city the barrier was down or the ferry was away. In another the driver chose to stop.
The map has no timetable, so the matcher's input is the same, and so is the leg that it gives. If that leg has the wait, the second city's is wrong. If it lacks the wait, the first city's is wrong. If it is untimed, the first city's road is known only by its trips with no long wait, and is too quick.
This is about one ride. It does not show that many riders' stops at one moment could not tell a barrier from parking, but promise 3 lets no trip's time leave a phone.

**What failed.** The first rule took any stop near the quay that ended within the hour. An independent test made a ferry take four hours with a morning at work.
The second only asked that the rider had not turned round. Then 45 minutes parked on the way made a ferry of 375 s take 3,070 s.

With a fix a minute, the narrower rule took a queue 200 m back for parking, and timed the ferry without it. Such a ferry is now left untimed, so days with long queues are missed.

**A second reader's verdict.** The proof holds for one ride whose fixes stand on the road. It leaves out parking beside the road, which the rule counts too and good fixes could tell apart. It says nothing of the stop not being hidden.
It also takes for granted that a map has no timetable, and that a phone does not use its own other rides. The bug stays open.

**Test.** `tests/rides/test_matching.py`. Parking at the quay is expected to fail in `tests/known/test_wrong_matches.py`.
