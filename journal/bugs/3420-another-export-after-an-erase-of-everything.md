# 3420. In the week after an erase of everything, another export of a ride is stored

**Status:** open

**Found by:** an independent tester, as a lead, and again while fixing [bug 3141](3141-another-export-of-an-erased-ride.md)

**How it showed.** A ride is stored, and everything is erased. The same ride with other fixes, such as rounded ones, is then stored. After a week the erase's time keeps it out.

**Cause.** That erase leaves only a hash of the ride's fixes, so that a thief learns nothing from it.

**What failed.** The erase's time was made to count at once for rides. That kept the export out, but also every earlier ride that had never been sent, and `tests/rides/test_order.py` failed.
A hash of when each ride was would be exact. It would show a thief those times for a week, which the manual rules out, so it was not built.

**Test.** `tests/store/test_exact_erases.py::test_and_after_an_erase_of_everything`, which is expected to fail.
