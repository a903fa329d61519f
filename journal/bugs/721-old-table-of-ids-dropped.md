# 721. Three later editions dropped the table for a node's CSV

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** A road that the operator had let move became `no_route` for that node's apps.

**Cause.** A map keeps three tables. Without one, the node compares the maps, and lacks the operator's word.

**Fix.** Each road of such a file is known to have a permanent id from its time. It gets the one that no other has taken, and that has its id or its junctions. A junction is known by the other roads that meet there.

**Cost.** A road that moved far is still missed, with a warning, if the source also gave every road and junction a new id, and at one of its ends no other road stayed.

**What failed.** Keeping every table would add 16 bytes a road to each phone's map at every edition. Tables of differences would need a field that 0.7.0 drops as it rebuilds a map, which would fail the checksum. Neither was built.

**Test.** `tests/store/test_joined_roads.py::test_an_old_files_road_keeps_the_id_that_the_operator_gave_it`
