# 3138. Rows of another road are left out as erased

**Status:** fixed

**Found by:** an independent tester, with `store/other_direction_is_left_out_as_erased`

**How it showed.** A road was added to a CSV, far away. Then 247 of 2,016 rows of an erased road's other direction were left out.

**Cause.** After any change of map, an old row was also sought by its road's rough place, or by its length alone. Those fit other roads.

**Fix.** Each name of an erased row's road now unlocks a tag of that very road. While the map has a road with that tag, the row is no other road's. A hash of 0.9.0 has no tag, so it is put down to a road nearby that has the row under every one of its names. See [the decision](../exact-erases.md).

**Cost.** The first match with another road's tag works out the tags of the whole map, once.

**What is left.** If the erased road itself gets another id, junctions or place, an equal row on a road that cannot be told from it is still left out, and counted. That is the cost of [bug 1504](1504-erased-rows-after-a-renumbering.md).

**Test.** `tests/store/test_exact_erases.py::test_the_other_direction_is_stored_after_a_change_elsewhere`, and the test after it.
