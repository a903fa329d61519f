# 1504. Erased rows return after a CSV map renumbers both roads and junctions

**Status:** partly fixed

**Found by:** the independent test of the last fixes to the store

**How it showed.** `observe --map old.csv` knew a log's 12 stored rows, but stored and published its 6 erased ones. Editions that are built with `--after` are safe.

**Cause.** An erased row is known by hashes of its road's id, or of its junctions' ids. Neither survives.

**What failed.** A hash of the place and length alone would also match the same street's other direction.

**Fix.** An erased row is also known by [its road's place, length and heading](../identity.md#erased-rows-under-all-new-ids), in a frame that follows a moved origin.

**Cost.** Half as many hashes again for each erased row.

**What is left.** Erases of 0.8.0 left no such hash, and hashes cannot be converted. `observe --map` sends each row's road as that map has it, which finds them, but a log that is exported anew in the new ids does not. And if one map changes every id, the origin and the extent, nothing pairs any of its roads with the last map's.
The stored trips are then set aside as well.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_an_erased_row_is_known_after_roads_and_junctions_are_renumbered`. The test after it is expected to fail.
