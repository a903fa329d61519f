# 3621. An erased place returns as a doubted leg

**Status:** fixed

**Found by:** an independent tester, with `store/erased_place_returns_as_a_doubted_leg`

**How it showed.** On 0.9.0 a rider erased a road beside which they had stopped. After the upgrade the same rides were sent again, and each stop was stored on that road.

**Cause.** Release 0.9.0 did not store [doubted legs](../doubted-passes.md), so its erase left no hash of any. The bug was in no release.

**Fix.** While a folder has the fingerprints of an earlier release's erase, a stored ride gains doubted legs only if it comes with `with_erased`.

**Cost.** On such a device, earlier rides that are sent again add no doubted legs on any road. New rides keep theirs.

**What failed.** Nothing else was tried. The erase's roads and period are not kept, so the rule cannot be limited to them.

**Test.** `tests/rides/test_doubts.py::test_a_ride_of_0_9_0_gains_its_doubted_leg_unless_that_may_be_erased`
