# 3116. A map that was copied over a read-only one broke the node

**Status:** fixed

**Found by:** an independent tester, with `field/map_copied_over_a_read_only_one_breaks_the_node`

**How it showed.** Root copied the next map over the last. Questions got a 500 and rides were refused, while the status said `ready`.

**Cause.** Missing write bits were taken to mean that a file cannot change. They bind neither root nor the owner, so the node read new bytes by the old layout.

**Fix.** As for [bug 3115](3115-replaced-map-withdraws-deposits.md).

**Cost.** The same. A read-only mount of a folder that is written by another path, as a container's may be, still counts as safe.

**Test.** `tests/client/test_footprint.py::test_a_map_with_no_write_bits_may_be_written_over`, on a new folder and on one with a link.
