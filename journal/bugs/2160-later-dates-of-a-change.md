# 2160. A change can have no label after its second date

**Status:** partly fixed

**Found by:** a second reading of the proof of [limit 2121](2121-first-dates-of-a-change.md)

**How it showed.** On the third and fourth day of holidays, 67% and 33% of commuters' answers had the earlier time and no label. A change of under a quarter, or one within the road's scatter, has none until it is followed.

**Cause.** A device says that its dates stand out only with a step of three trips, and a keeper labelled only once a third of the experts said so.
Only a third of regular riders make a step on any date. So the more riders a road had, the less likely it was that enough of them spoke.

**Fix.** Two experts are enough. On a road of 16 riders with a spread of 0.08, the third date went from 43% wrong with no label to none. [The journal](../unsettled.md#how-many-must-say-so) has the other cases.

**Cost.** In `rush-hour`, 0.57% of answers are labelled, where 0.50% were. Aarhus has no more labels. No time changes.

**What is left.** A road of up to six riders is as before. A change of under a quarter, or one within the road's scatter, has no label until it is followed.

**What failed.** Three looser rules were built, and [labelled up to ten times as many answers](../unsettled.md). To send the bit between steps was tried in the model alone. It mends the third and fourth dates of a steady road, and only halves them on one with a spread of 0.2. It is not shipped, since it would show readers that the rider has just made a trip, and that it was odd, which the checker counts as a breach of promise 3.

**Test.** `tests/model/test_unsettled.py::test_two_of_a_crowd_who_have_seen_a_change_are_enough`. `test_a_change_is_labelled_on_its_third_date` there is expected to fail.
