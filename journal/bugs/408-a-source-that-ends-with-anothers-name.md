# 408. Two sources shared trips if one's name ended with the other's

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After `--source trips.csv`, 203 of 1,000 rows with `--source lane2/trips.csv` were "already there".
0.5.0 did the same.

**Cause.** What follows any slash of an id was taken for that id without its source.

**Fix.** In an id that the import made, all that comes before the row's name is the source.

**Cost.** None measured.

**What is left.** Equal rows that also have equal ids of their own still count once. The node is sent
`lane2/trips.csv/1`, which is also the id `trips.csv/1` with the source `lane2`.

**What failed.** Marking the end of the source was not chosen: it would change the ids of stored trips, which riders
erase by.

**How it ended.** Format 5 keeps the source in a column of its own. An erase still names a row as `SOURCE/ID`.

**Test.** `tests/store/test_sources.py::test_sources_share_no_trip_though_one_s_name_ends_with_the_other_s` and the test after it.
