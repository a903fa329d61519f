# 1504. Erased rows return after a CSV map renumbers both roads and junctions

**Status:** limit

**Found by:** the independent test of the last fixes to the store

**How it showed.** `observe --map old.csv` knew a log's 12 stored rows, but stored and published its 6 erased ones. Editions that are built with `--after` are safe.

**Cause.** An erased row is known by hashes of its road's id, or of its junctions' ids. Neither survives.

**What failed.** A hash of the place and length alone would also match the same street's other direction.

**Fix.** An erased row is also known by [its road's place, length and heading](../identity.md#erased-rows-under-all-new-ids), in a frame that follows a moved origin.

If one map changes every id, the origin and the extent, nothing pairs its roads with the last map's. The store sees that, since its landmarks are not where they were. On a CSV an erased row also leaves a hash with its road's length alone,
and rows from before that map are sought by it. On an even grid any road may be the erased one, so no rule could leave out fewer.

**Cost.** Twice the hashes of 0.8.0 for each erased row on a CSV, and half as many again on other maps. After such a map, an old row is left out if an erased one had its label, time and seconds on a road within about 10% of its length.

**Erases of 0.8.0** left no such hash, and hashes cannot be converted. A store that has any now keeps the CSV map on which it was upgraded, in `erased-map`, and seeks an old row under the names that its road had there.
That takes the room of the packed map, once. A store whose erases are all later keeps an empty file.

**What is left.** The map changed a road's id and junctions after 0.8.0 erased a row on it, and no later than the first start of 0.9.0. `observe --map` with the old map and log still finds the row. A log in the new ids does not.

**Proof.** Take two runs of 0.8.0 on a map with like roads X and Y, neither with a stored row. In one a row on X is erased. In the other the equal row on Y is erased, and the map gives Y the id and junctions that X has in the first, and X those of Y.
Let X and Y lie in one square of 200 m. The two stores then have the same hashes, and no row for either road. Both get the same new map, and the row on X in its ids. It must be left out in the first run, and stored in the second.

**A second reader's verdict,** before those two fixes. A store that kept its earlier map could seek a row under its road's earlier name, which is now done.
On real nodes, rows that were erased on 0.8.0 stayed out after an upgrade and a swap of ids. Later ones also stayed out under all new ids and a moved origin, from a file and from an app.
That move set the stored trips aside although the extent was the same, and `--map` with the old map then refused every row. They counted again once the old map was back.

**A second reader's verdict on the proof.** It holds, with one more premise: that a hash cannot be undone. A road's row goes with its last trip, so neither store has one. But the two stores do differ, in the digest of their last map.
To use that, a node would have to guess the whole earlier map. The same premise covers roads that have no twin: their old ids are any 63 bits, and are left only in a hash. So the limit is no wider than that.
Small ids could be tried in turn, and a node could refuse every row from before the erase. The first helps only some maps, and the second drops rows that nobody erased.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_an_erased_row_is_known_after_roads_and_junctions_are_renumbered`, and the test after it. Each runs with the hashes of both releases.
