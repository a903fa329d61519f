# 1504. Erased rows return after a CSV map renumbers both roads and junctions

**Status:** partly fixed

**Found by:** the independent test of the last fixes to the store

**How it showed.** `observe --map old.csv` knew a log's 12 stored rows, but stored and published its 6 erased ones. Editions that are built with `--after` are safe.

**Cause.** An erased row is known by hashes of its road's id, or of its junctions' ids. Neither survives.

**What failed.** A hash of the place and length alone would also match the same street's other direction.

**Fix.** An erased row is also known by [its road's place, length and heading](../identity.md#erased-rows-under-all-new-ids), in a frame that follows a moved origin.

If one map changes every id, the origin and the extent, nothing pairs its roads with the last map's. The store sees that, since its landmarks are not where they were. On a CSV an erased row also leaves a hash with its road's length alone,
and rows from before that map are sought by it. On an even grid any road may be the erased one, so no rule could leave out fewer.

**Cost.** Twice the hashes of 0.8.0 for each erased row on a CSV, and half as many again on other maps. After such a map, an old row is left out if an erased one had its label, time and seconds on a road within about 10% of its length.

**What is left.** Erases of 0.8.0 left no such hash, and hashes cannot be converted. `observe --map` sends each row's road as that map has it, which finds them, but a log that is exported anew in the new ids does not.

**A second reader's verdict.** Both remainders are stated truly, but neither is proved. The hashes of 0.8.0 need no converting: a store that kept its earlier map could seek a row under its road's earlier name.
With every id, the origin and the extent new, only a match by shape could pair the roads. So it rightly stays among the known issues.
On real nodes, rows that were erased on 0.8.0 stayed out after an upgrade and a swap of ids. Later ones also stayed out under all new ids and a moved origin, from a file and from an app.
That move set the stored trips aside although the extent was the same, and `--map` with the old map then refused every row. They counted again once the old map was back.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_an_erased_row_is_known_after_roads_and_junctions_are_renumbered`, and the test after it.
