# 447. `observe` stored nothing while an unusable map lay on the disk

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** A map with one bad row was copied in, and the node ran on with its old one. `hivewise observe`
of a sound log exited 2 and stored nothing. 0.5.0 does the same.

**Cause.** The command reads the map to judge rows before it sends them, and let that error through.

**Fix.** With a map that cannot be read, as with one that the node has not loaded, the node judges alone.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/client/test_import_counts.py::test_a_log_is_stored_while_the_map_on_the_disk_is_unusable`.
The finder's script passes.
