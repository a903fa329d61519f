# 296. An erase that a store had missed took the trips that it got later

**Status:** fixed

**Found by:** a second reading of the fix of 44

**How it showed.** A copy of a node ran on in another folder while a road was erased in the first. Put in that one's
place, its store lost a trip that was made after the erase. It was never released.

**Cause.** A store was taken to have stood still since its model's version. Trips that change nothing that is published
leave that as it is.

**Fix.** A store notes when its trips last changed, and the controls when everything was last erased. A store that
changed after an erase that it missed keeps its trips. Nothing is shared then, and the rider is told to repeat the
erase.

**Cost.** One more field in each. A store that was away, and had taken trips while its clock was ahead, is spared in the
same way. An erase moves the time too, so that it does not show when erased trips came.

**What failed.** Going by the date of the store's latest trip: it missed backdated trips.

**Test.** `tests/store/test_restores.py::test_an_erase_is_not_done_again_on_a_store_that_ran_on_elsewhere` and the test
after it.
