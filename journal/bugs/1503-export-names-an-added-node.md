# 1503. An export for OSRM named a node that the map had added

**Status:** fixed

**Found by:** the independent test of the last fixes to the store

**How it showed.** A street that ends at a bollard had no row for its real pair of nodes.

**Cause.** The fix of [1464](1464-a-bollard-closed-a-whole-street.md) adds a node 5 m before a barrier, with an id that told nothing.

**Fix.** The added id holds the barrier's, and an export gives that.

**Cost.** None. No release had such nodes.

**What failed.** Nothing.

**Test.** `tests/maps/test_osm.py::test_other_programs_get_the_real_nodes_of_a_street_with_a_barrier`
