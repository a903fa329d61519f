# 644. `now` was compared with a time of another kind

**Status:** fixed

**Found by:** the independent tests of the model and of clients

**How it showed.** In usual traffic, a route over ten lights went from 422 to 724 s, and one with a left turn from 141 to 96 s.

**Cause.** `now` was a mean of log times over all exits. It was divided by one turn's median.

**Fix.** A box batches vehicles by exit, and a keeper gives a leg its own turn's. A time of all exits counts only by as much as it lies outside all turns' usual times. A leg with stops is left alone from its moving time up to its geometric mean, and their chance counts as noise.

**Cost.** `Now` gains `exit`, and `Consensus` gains `turns_s`. A vehicle may wait longer for its batch. A mild jam on a road with lights, or at a junction whose vehicles name no exit, goes unseen.

**What failed.** Keeping a level of all vehicles beside each exit's was rejected on paper, since their difference would show single vehicles. The first form caused [742](742-now-swaps-turns.md), [747](747-old-turn-hides-a-jam.md) and [749](749-jam-counted-twice.md).

**Test.** `tests/now/test_levels.py::test_now_is_compared_with_a_usual_time_of_the_same_kind`.
