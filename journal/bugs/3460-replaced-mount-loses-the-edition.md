# 3460. A replaced map on a read-only mount costs a phone its edition for a while

**Status:** open

**Found by:** the mending of [bug 3115](3115-replaced-map-withdraws-deposits.md)

**How it showed.** A phone with a link of 0.9.0's got this release and an unpublished map in one update. It started with no edition, and set aside a road that the new map had closed.
Its first `sync` fetched the edition again, and all four roads were then answered. A read-only mount whose image is replaced does the same.

**Cause.** The link was the only copy of the edition's map. Until that is fetched, the phone deposits by its own map and calendar.

**Fix.** None. The phone should send no record until then, which the depositor cannot be told. Copying from read-only mounts too would end it, except at the upgrade, but takes room on the devices that have least.

**Cost.** If the run ends before the fetch does, the roads that the new map changed stay withdrawn until the next.

**What failed.** Two ways were worked out and not built. The later map cannot give the earlier one back, since it lacks what it changed in the roads that stay. And joining with no model withdraws everything.

**Test.** `tests/editions/test_new_editions.py::test_a_phone_keeps_its_edition_when_its_read_only_mount_is_replaced`, which is expected to fail.
