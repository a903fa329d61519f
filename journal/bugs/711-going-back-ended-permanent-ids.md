# 711. After going back to the first map, nodes that had it lost permanent ids

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** A phone filed a bypass's rides on the avenue beside it, and refused the bypass's id.

**Cause.** The first built map has its file's digest, so it was taken for the source of the later edition.

**Fix.** Only a map that was given as a CSV takes that edition's table, and its apps may still name newer roads.

**Cost.** None.

**What failed.** The first fix told a built map by its lines, and so missed one that was built from a CSV.

**Test.** `tests/store/test_joined_roads.py::test_apps_with_the_first_map_may_name_new_roads_after_it_was_built_again`
