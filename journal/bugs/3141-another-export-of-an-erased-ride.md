# 3141. Another export of an erased ride is stored again

**Status:** fixed

**Found by:** an independent tester, with `store/another_export_of_an_erased_ride_returns`

**How it showed.** Three erased rides came again with five decimals. Of 360 legs, 348 were stored and published.

**Cause.** Other fixes give another journey's name, and that name was in the hash of each 4 s.

**Fix.** A phone leaves the name out, since nobody is on two rides at once. A box also knows a leg by its road, and by the seconds in which it began and ended, give or take one.

**Cost.** Whoever has a phone's folder can tell when its erased rides were. A box leaves out, and counts, another vehicle's leg that began and ended within 1 to 2 s of an erased one.

**What is left.** A ride that 0.9.0 or an earlier release erased has only the old hashes, so another export of it is still stored (bug 115). So is one that comes in the week after an erase of everything ([bug 3420](3420-another-export-after-an-erase-of-everything.md)).

**Test.** `tests/store/test_exact_erases.py::test_another_export_of_an_erased_ride_is_left_out`
