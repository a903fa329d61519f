# 3169. A toll plaza keeps only those who do not queue

**Status:** fixed

**Found by:** an independent tester, in `field/toll_plaza_keeps_only_those_who_do_not_queue`

**How it showed.** On 12 rides of 18 the car queued 18 to 30 m from the road's line. The answer was 70 s for 158, with no label.

**Cause.** Time that is lost so far from the line is taken for a car park. The leg was dropped, and nothing recorded it.

**Fix.** The leg is stored as doubted, and the road is labelled from a quarter of its passes. See [the decision](../doubted-passes.md).

**Cost.** A road beside a car park that the rider often uses is labelled, though its time is right. The plaza's own time is still unknown.

**Test.** `tests/rides/test_doubts.py` and `tests/store/test_doubted_legs.py`.
