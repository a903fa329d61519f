# 2160. A change can have no label after its second date

**Status:** open

**Found by:** a second reading of the proof of [limit 2121](2121-first-dates-of-a-change.md)

**How it showed.** On the third and fourth day of holidays, 67% and 33% of commuters' answers had the earlier time and no label. A change of under a quarter, or one within the road's scatter, has none until it is followed.

**Cause.** A device says that its dates stand out only with a step of three trips, and a keeper labels only once a third of the experts say so.

**What failed.** Three looser rules were built, and [labelled up to ten times as many answers](../unsettled.md). To send the bit between steps was not built. It would show readers that the rider has just made a trip, and that it was odd, which the checker counts as a breach of promise 3.

**Test.** `tests/model/test_unsettled.py::test_a_change_is_labelled_on_its_third_date` is expected to fail.
