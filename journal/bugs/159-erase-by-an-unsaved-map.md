# 159. An erase that waited on a full disk took another road's trips after a restart

**Status:** fixed

**Found by:** the independent test of the later fixes to the store and to reading files

**How it showed.** With the disk full, a map with new ids was loaded and a road was erased. After a restart,
another road's trips were gone and the erased road was on offer.

**Cause.** The fix of bug 135 reads a waiting erase by the map that the store has saved, which was the older
one. 0.5.0 did not have this bug.

**Fix.** An erase that is given while the map in force is not saved names its roads at once, and not by their
ids.

**Cost.** A list of roads that is too long for the controls' files needs room. Without it the call fails, and
says so.

**What failed.** Nothing. An older store that is put back while an erase waits is bug 170.

**Test.** `tests/store/test_map_changes.py::test_an_erase_by_a_map_that_the_disk_refused_keeps_to_its_road`.
Its script passes on an installed build.
