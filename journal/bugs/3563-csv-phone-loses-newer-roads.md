# 3563. After a new register, one closed road kept a phone with a CSV from naming newer roads

**Status:** fixed

**Found by:** an independent tester, with `enrol/csv_phone_loses_newer_roads`

**How it showed.** An edition added road 100 and closed road 16, and became a new register. The phone then refused road 100.

**Cause.** The fix of [bug 3117](3117-new-register-loses-newer-roads.md) took a CSV to have ids of its own if it differed from the network's map in any road.

**Fix.** A road that is simply gone no longer counts against it, while under half are.

**Cost.** A CSV with a road that has been renumbered, split or joined is still taken to have ids of its own, and names no newer road. That is [bug 3568](3568-csv-with-a-split-road.md).

**What failed.** Nothing.

**Test.** `test_a_csv_with_a_road_that_has_closed_still_names_newer_roads` in `tests/editions/test_new_registers.py`.
