# 18. A road that is jammed on most days got its empty-day time

**Status:** limit

**Since 0.6.0.** With a `mode`, the queue is published and the walks are a walker's (`tests/model/test_told.py`). With none, the
two give the same observations, so no design can tell them apart.

**Since 0.9.0.** An estimate is marked `guessed` if a quarter of its trips have no mode and are at walking pace, whichever way they were judged. Its reply is `disputed`,
unless an estimate with no mark is within 35% of it. Trips that are too many a day for one walker bring no mark. Aarhus's weekday times were given with no mode:
64 of 9,011 estimates are marked for one device, and 144 of 44,531 when they are dealt to eight. A ride with no mode is [refused if it is slow all the way](2120-bicycle-with-no-mode.md).

**Found by:** the independent test of the model

**How it showed.** A box that timed 30 cars a morning said 46 s, where the median car took 284.

**Cause.** Any steady group at walking pace was dropped, however many trips a day it had and however large its
share.

**Fix.** `model/walks.py` judges trips, not rounded figures. Slow trips are traffic if there are too many a day
for one person. With one trip a day, a slow majority is dropped only if it is as steady as one walker: a spread
under about 0.12.

**Cost.** A rider who mostly walks a road at an uneven pace, and sometimes drives it, now publishes the walks as
stops. With 40 trips, 7 in 10 of them walks with a spread of 0.15, that is about 70% of such riders, and 0 to 1% in
0.5.0. Those are the very trips of the queue that the test below must publish.

**What failed.** With one trip a day, a queue that is steadier than 0.12 is still dropped, and no rule for one
context can mend that. An observation is a road, a time and a duration. A rider who walks on four days in five
and drives on the fifth gives the very observations of a driver who queues on those four. The first must publish
the drives and the second the queue. The other legs of the same trips might tell them apart, but a trip may
never move another context, and an app need send no other legs. A road is also learned again from its own rows alone, so what its neighbours showed
would need a column of its own. Kept as the row's `mode`, it would make a later import with `--mode bus` count twice.

Taking a slow majority at 3.8 to 5.8 km/h for walks, with a spread up to 0.21, was built and taken out. Uneven walkers at
5 km/h then published no walks, against 76%. But as many drivers who queue at that pace lost their queue, and so did a 200 m road
where most cars wait 100 to 180 s. That is the worse fault: all of a road's drivers share it, so nobody disputes it.

**Test.** `tests/model/test_inputs.py::test_a_queue_at_walking_pace_is_not_taken_for_walks`, and the expected
failures `test_a_queue_as_steady_as_one_walker_is_published` and
`test_a_rider_who_mostly_walks_at_an_uneven_pace_publishes_the_drives`. Its scripts pass on an installed build.
