# 3380. A few roads that mix a change with days or turns get a wrong time

**Status:** open

**Found by:** the generative test of [the check of the result](../checked-result.md)

**How it showed.** On made-up roads with a market, a turn's queue and works together, about one answer in 25 is over half out with no label. With two of those it is under one in 100.

**Cause.** Most are in the first two weeks after works, while the newest trips wait for a step, as in [2160](2160-later-dates-of-a-change.md). In others so many kinds of trip vary that no run stands out, or only one expert of six doubts the day.

**What may mend it.** Send the doubt between steps, or let one expert's doubt be enough. [The earlier study](../unsettled.md) has what each costs.

**What failed.** Checking the road's latest dates as well as each weekday's, and by each exit, mended most of them. The rest stayed.

**Test.** Expected to fail: `test_no_answer_is_wrong_a_week_after_works_have_ended` in `tests/model/test_mixes.py`.
