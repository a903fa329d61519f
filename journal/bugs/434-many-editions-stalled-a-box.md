# 434. With over 8 editions of the map among its phones, a box stalled again and again

**Status:** fixed

**Found by:** the independent test of the network

**How it showed.** A box with 101,760 roads had 12 phones, each with its own edition. It refused 40 of another rider's
2,660 questions. 0.5.0 refused none.

**Cause.** It kept what it had found of only 8 other maps, and indexed its own anew for each (275).

**Fix.** Its own map has one index, and it keeps the 64 that it met last.

**Cost.** It holds the landmarks of up to 64 maps.

**What failed.** Nothing.

**Test.** `tests/routing/test_large_maps.py`: the first test, and
`test_a_year_of_weekly_editions_are_each_matched_once`. Its script passes on an installed build.
