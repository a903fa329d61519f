# 1080. A few boxes that are cut off from the rest each hold most of the offers

**Status:** partly fixed

**Found by:** the random schedules, once they judged `central_index`

**How it showed.** In 20018, three boxes of 40 are blocked from the others, and the phones reach all. One then held 17 of the 24 contexts.

**Cause.** Boxes stand in until each zone has two keepers in reach, and phones deposit on every side. Three boxes so hold two thirds each.

**Fix.** Up to five boxes that are cut off from 15 or more want only one keeper for each zone. With one or two boxes on the side,
[no fix is possible](../excuses.md#6-too-few-boxes-on-a-side-to-share-the-offers-1080). Three to five still share the zones by the ring, which can be uneven.

**Cost.** If the one stand-in dies, its zones' answers are missing on that side until the phones deposit again. Such a side gives no receipts, and labels all.

**Test.** `tests/known/test_islands.py`

**In large networks.** About one in six of CI's schedules with over 100 boxes passes the bound of 20/N. They are listed in `tests/known/schedules.toml` by that kind of breach, and were not traced.
Those that were read have only 24 contexts on offer, so the bound is a handful.
