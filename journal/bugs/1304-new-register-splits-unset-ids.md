# 1304. After a new register, nodes with no `map` differ in what an id means

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Two phones with the same config, enrolled before and after `ca publish --new-register`, gave 51 and 207 s for one id.

**Cause.** A node with no `map` takes the edition that it enrolled with, and no edition changes the ids of a node's apps.

**What failed.** A question carries only a number. A node has the same inputs whether its app has moved to the new ids or kept the old, so following the register would give the apps that kept them other roads' times. Only the operator knows. `ca publish` and the manual now say to set `map` first.

**Fix.** `ca publish --new-register` refuses a map that gives an id of the last edition, open or retired, to another road. An id then means one road, or is unknown to a node.

**Cost.** A CSV whose ids shift must be given the register's ids, or new ones. Ids from OpenStreetMap are hashes of a road's nodes, so they pass.
Only the last edition is compared, since the authority keeps no other, and none is if its file was lost.

**Test.** `tests/maps/test_commands.py::test_a_new_register_may_give_no_id_to_another_road`
