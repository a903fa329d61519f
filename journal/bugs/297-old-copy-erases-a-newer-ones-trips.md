# 297. An erase that an old copy caught up on took a newer copy's trips

**Status:** fixed

**Found by:** the independent test of the store's and the clients' fixes

**How it showed.** A road was erased while the store was lost, and its log was sent again. An old copy was put back, and
then the newest. That had 25 of its 48 trips. It was never released.

**Cause.** Catching up left fingerprints, as a new erase does. The newest copy had obeyed the erase, but was behind in
those.

**Fix.** An erase that a store missed leaves fingerprints that match no trip. Any other copy that missed it reads it for
itself.
If it has to wait, as on a full disk, it is not carried out on a copy that is put in meanwhile.

**Cost.** A copy from before 0.6.0 is not erased by another copy's catching up. It shares nothing until the rider says
so.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_an_erase_that_an_old_copy_catches_up_on_spares_a_newer_copy`, and the
one after it.
