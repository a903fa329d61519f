# 655. Riders who met red lights went missing

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** Fourteen vans each drove ten short signalled roads three times. Only 4 to 9 were pooled, and the route was 169 s for 342.

**Cause.** Not the vote, as first thought. On a road of 8 s, one red light among three trips is absurd, and so is one green. The other two were too few to publish. And the pool took the map's 30 s for every wait.

**Fix.** Three trips within 125 s of each other all count, with the time [kept near their median](656-two-figures-of-the-manual.md). Riders whose trips mostly waited lengthen the map's wait. The test's route is at 0.89 of its true time and covers 84%, against 0.61 and 44%.

**Cost.** See [the measurements](../recency.md#what-all-the-changes-to-the-model-cost).

**What failed.** Publishing those riders alone reached only 0.71.

**Test.** `tests/model/test_known_truth.py`.
