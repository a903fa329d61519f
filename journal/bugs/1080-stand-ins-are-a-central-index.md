# 1080. A few boxes that are cut off from the rest each hold most of the offers

**Status:** open

**Found by:** the random schedules, once they judged `central_index`

**How it showed.** In 20018, three boxes of 40 are blocked from the others, and the phones reach all. One then held 17 of the 24 contexts.

**Cause.** Boxes stand in until each zone has two keepers in reach, and phones deposit on every side. Three boxes so hold two thirds each.

**Fix.** None yet. With one or two boxes on the side, [none is possible](../excuses.md#6-too-few-boxes-on-a-side-to-share-the-offers-1080).

**Test.** `tests/known/test_islands.py`
