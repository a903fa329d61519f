# 294. An erase on a locked store failed, and was carried out later

**Status:** fixed

**Found by:** the independent test of the clients and the store, as a lead

**How it showed.** While another program held the store in WAL mode, an erase gave only the error of a failed write. Its
trips went once the program had ended. An erase by area was dropped.

**Cause.** The erase was recorded, and then counting its trips failed. An area was first checked against the roads that
the map has lost, which are in the store.

**Fix.** The error says that the trips are withheld and will be erased. An area that touches a road of the map waits
like any other erase.

**Cost.** None measured.

**What failed.** Nothing. A report with a count of 0 was not chosen, as the count is not known.

**Test.** `tests/store/test_losses.py::test_an_erase_says_that_it_waits_for_a_program_that_has_locked_the_store`.
