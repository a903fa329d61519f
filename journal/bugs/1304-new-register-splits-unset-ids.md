# 1304. After a new register, nodes with no `map` differ in what an id means

**Status:** limit

**Found by:** the independent test of the operator's tools

**How it showed.** Two phones with the same config, enrolled before and after `ca publish --new-register`, gave 51 and 207 s for one id.

**Cause.** A node with no `map` takes the edition that it enrolled with, and no edition changes the ids of a node's apps.

**What failed.** A question carries only a number. A node has the same inputs whether its app has moved to the new ids or kept the old, so following the register would give the apps that kept them other roads' times. Only the operator knows. `ca publish` and the manual now say to set `map` first.

**Test.** None. A test would have to demand two answers to one question.
