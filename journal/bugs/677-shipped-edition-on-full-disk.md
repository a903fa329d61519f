# 677. A phone does not start on a full disk once its app ships a newer edition

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** The node stopped with "cannot unpack it", so its rider could erase nothing.

**Cause.** An edition was unpacked only onto the disk.

**Fix.** As in [bug 676](676-map-copied-over.md), it is then unpacked into memory.

**Cost.** The map's size in memory, and its unpacking at each start until there is room.

**What failed.** Starting on the edition that the phone already held was considered. But the app goes by the ids of the one that it ships.

**Test.** `tests/editions/test_no_room.py::test_a_node_starts_on_a_shipped_edition_that_it_cannot_unpack`
