# 296. An erase that a store had missed took the trips that it got later

**Status:** partly fixed

**Found by:** a second reading of the fix of 44

**How it showed.** A copy of a node ran on in another folder while a road was erased in the first. Put in that one's
place, its store lost a trip that was made after the erase. It was never released.

**Cause.** A store was taken to have stood still since its model's version. Trips that change nothing that is published
leave that as it is.

**Fix.** A store has also run on if it has a trip that is dated after the erase, and not in the future.

**Cost.** A trip that is misdated into that time stops the erase from being done again. Nothing is shared then, and the
rider is told to repeat it.

**What is left.** Trips that the copy got later but that are dated before the erase are still erased. An erase of
everything empties any copy of the device's store that has not obeyed it.

**What failed.** Nothing. Storing the time of the last upload was not tried.

**Test.** `tests/store/test_restores.py::test_an_erase_is_not_done_again_on_a_store_that_ran_on_elsewhere`. Two of its
cases are expected to fail.
