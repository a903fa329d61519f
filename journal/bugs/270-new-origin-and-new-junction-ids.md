# 270. A new origin with new junction ids lost every road

**Status:** fixed

**Found by:** a lead from the independent test of the map fixes, and then the test of the operator's tools

**How it showed.** A new map had both a new origin and new junction ids, and its roads kept their ids. A peer with the
old map could name none of them, and every stored trip was set aside. A box gave five poor answers with no label and
five false `unknown`, where 0.5.0 gave the old-map expert's ten.

**Cause.** Landmarks were found on a new map only by their junctions.

**Fix.** If that finds too few, and most are not where they were, they are found by their own ids and lengths. That
is believed only if they have moved as one, to within a few metres, and the checks of bug 260 apply.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_exports_of_a_grid.py::test_roads_that_keep_their_ids_are_all_followed` and
`tests/store/test_map_changes.py::test_roads_that_keep_only_their_ids_show_a_new_origin`. Its script passes on an
installed build.
