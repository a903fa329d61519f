# 149. While a new map waited for its reload, one bad row stopped an import

**Status:** fixed

**Found by:** the independent test of the model's and the clients' fixes

**How it showed.** 0 of 100 rows were stored, and no line was named.

**Cause.** The fix of bug 117 left such rows to the node, which refuses the whole batch.

**Fix.** The command leaves out the row that the node names, reports its line, and sends the rest.

**Cost.** A batch was sent again for each such row, up to 100. That limit was bug 541.

**What failed.** Nothing.

**Test.** `tests/client/test_odd_apps.py::test_a_bad_row_is_named_while_a_new_map_waits_for_its_reload`.
Its script passes on an installed build.
