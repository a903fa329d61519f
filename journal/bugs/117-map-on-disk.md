# 117. `observe` judged rows by a map that the node had not loaded

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** Old logs were refused between copying in a new map and `reload`.

**Cause.** The command read the map's file, and did not compare its digest with the node's.

**Fix.** If they differ, the node alone judges the rows.

**Cost.** In that state an impossible time ends the import with its cause, where it would cost one row.

**What failed.** Nothing.

**Test.** `tests/files/test_importing.py::test_rows_are_not_judged_by_a_map_that_the_node_has_yet_to_load`.
Its script passes on an installed build.
