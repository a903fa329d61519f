# 560. One expert's stops can make the others' whole time a wait

**Status:** fixed

**Since 0.6.0.** If over 95% of the pooled trips would have stopped, the wait is the road's time, and every expert has a say in
the moving spread. The tests pass, in `tests/model/test_claimed_stops.py`.

**Found by:** a second reading of the tests, which ran those of 0.5.0 again

**How it showed.** Three experts of 12 trips say 60 s. A fourth, of 96, says 60 s too, but as 1 s of driving and a wait of 59 s on nine trips in ten.
The consensus keeps 60 s, but takes those stops. A route of 20 such legs gives:

| | With no stops claimed | 0.5.0 | Now |
| --- | --- | --- | --- |
| Its interval, with no label | 1,102 to 1,453 s | 1,071 to 1,427 s | 1,105 to 1,285 s |
| Its time if half the legs are unknown, labelled | 1,252 s | 1,204 s | 679 s |

A milder claim, a wait of 40 s on one trip in five, narrows the interval as much: 1,150 to 1,329 s, against 1,112 to 1,414 s in 0.5.0.
All that is in the model alone, with made-up figures. Honest trips and real processes were not tried.

**Cause.** Since the fix of [bug 19](19-no-stops-taken-for-none.md), an expert with no stops whose time is near another's slow group is taken to have
stopped on every trip. So it no longer holds that other down, and the one expert sets the moving time.

**Fix.** None.

**Cost.** None.

**What failed.** A sole expert's stops were dropped where two or more others, with 24 trips between them, would have had to stop every time.
But honest riders give the same answers at a light that is red 9 times in 10. With 20 riders of 12 trips, routes over those then erred by 6 to 10%, against 3 to 7%.

**Test.** `tests/model/test_claimed_stops.py` is expected to fail. Its first test has the bound that
`test_one_expert_cannot_dictate_a_road_through_its_stops` had in 0.5.0.
