# 1504. Erased rows return after a CSV map renumbers both roads and junctions

**Status:** open

**Found by:** the independent test of the last fixes to the store

**How it showed.** `observe --map old.csv` knew a log's 12 stored rows, but stored and published its 6 erased ones. Editions that are built with `--after` are safe.

**Cause.** An erased row is known by hashes of its road's id, or of its junctions' ids. Neither survives.

**Fix.** None.

**Cost.** None.

**What failed.** No fix was tried. A hash of the place and length alone would also match the same street's other direction.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_an_erased_row_is_known_after_roads_and_junctions_are_renumbered` is expected to fail.
