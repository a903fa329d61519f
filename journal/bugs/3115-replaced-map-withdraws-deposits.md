# 3115. An update that replaced a read-only map made a phone withdraw good deposits

**Status:** fixed

**Found by:** an independent tester, with `clients/updated_read_only_map_withdraws_deposits`

**How it showed.** An app's update shipped a map that was not yet published. The phone started with no edition, and withdrew the two of its four roads that this map had split or closed.

**Cause.** The phone's only copy of its edition's map was a link to the app's file.

**Fix.** A map is copied, unless it lies on a read-only mount. A link that 0.9.0 made to any other file becomes a copy when it is first opened, or is read into memory if the disk is full.

**Cost.** The data folder holds the map once more. A link whose file was replaced before this release first ran is of no use: that is [bug 3460](3460-replaced-mount-loses-the-edition.md).

**Test.** `tests/client/test_footprint.py::test_a_map_with_no_write_bits_may_be_written_over`, on a new folder and on one with a link.
