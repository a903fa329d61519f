# 676. Copying in a map kills a box that had no room for its own copy

**Status:** fixed

**Found by:** the independent test in the field

**How it showed.** A box started on a full disk. Later the operator copied a smaller map over the config's, and the box died of SIGBUS.

**Cause.** With no room for a copy, the node mapped the operator's own file into memory.

**Fix.** A map that finds no room on the disk is read into memory.

**Cost.** The map's size in memory, until the node restarts with room.

**What failed.** Nothing.

**Test.** `tests/editions/test_no_room.py::test_a_built_map_may_then_be_written_over`
