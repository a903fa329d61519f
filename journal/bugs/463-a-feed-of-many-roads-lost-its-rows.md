# 463. After new ids, a feed of many roads in whole minutes lost most of its rows

**Status:** fixed

**Found by:** the independent test of the store's fixes, fifth pass

**How it showed.** A map swapped the ids of each street's two directions. Of the other direction's feed, 20,944 of
24,000 rows were "already there". 0.5.0 did the same.

**Cause.** Differences between roads made whole minutes look like fine units (423). And only segments with a match were
compared, so with one row a road, no row that differed was seen.

**Fix.** A row is compared only with the one before it on its own road. Where the matching roads have under three rows
each on average, the call's other roads are compared with the stored trips too.

**Cost.** Such a call reads more stored trips, which was not timed. What is left of 423 and 461 now holds for such
feeds: one in the former ids is stored again if many rows were corrected, or came from a later export for the same times.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_feed_with_few_rows_a_road_is_told_from_the_other_roads`.
