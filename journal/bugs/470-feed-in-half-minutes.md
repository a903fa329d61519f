# 470. After new ids, a feed of many roads in half minutes loses most of its rows

**Status:** open

**Found by:** the independent test of the last fixes

**How it showed.** A map swapped the ids of the two directions of each street. Of the feed for the other direction, 13,079 of
15,000 rows were "already there", even with a `--source` of its own. So too in steps of 10 s. 0.5.0 loses as much of the
feed in half minutes, but a build from just before the fix of 463 stored it whole.

**Cause.** `_most_corrected` takes the first row of a road for fine units unless it is in whole minutes. With one or two
rows a road in a batch, the 13% that differ then pass for corrections (423).

**Fix.** None yet.

**Test.** Expected to fail: `tests/store/test_few_rows_a_road.py::test_a_feed_in_half_minutes_is_told_from_the_other_roads`.
