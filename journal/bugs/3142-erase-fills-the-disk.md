# 3142. An erase fills the disk, and never ends

**Status:** fixed

**Found by:** an independent tester, with `store/erase_fills_the_disk_and_never_ends`

**How it showed.** The hashes of 60,000 rows filled 8.8 MB. Every road stayed withheld, and each observation got 507.

**Cause.** Each of four labels was hashed with each of four names of the road: 141 bytes for a row of 107. A commit that failed left its hashes, and the next try added them again.

**Fix.** Names and labels are hashed apart, in 80 bytes. A failed commit takes its hashes back. If they would still fill the disk, the erase gives them up and keeps only the period of its rows. See [the decision](../exact-erases.md).

**Cost.** After such an erase, a row of that period that is not stored is refused until it comes with `with_erased`. A row that was dated after the day of the erase is not in the period. The files of hashes still grow with each erase.

**Test.** `tests/store/test_exact_erases.py::test_with_no_room_for_its_hashes_an_erase_ends_and_its_period_is_refused`, and the two before it.
