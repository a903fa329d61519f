# 1100. An erase by a road's old id missed later rides over it

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** An edition split a road, and the app's map had only the old id. `erase --segment` erased 3 of 6 drives and exited 0. The box went on answering from the others.

**Cause.** Rides are stored under the present ids. An erase took a road's predecessors, but not its successors.

**Fix.** It also takes the trips on each road that has had a stretch of the one named.

**Cost.** After a join, that takes the later trips on the whole joined road, since each ran over the named part. Earlier trips on the other parts stay.

**What failed.** The store's state machine had the same gap in its own filter, so it could not find this.

**Test.** `tests/store/test_erasing.py::test_an_erase_by_a_retired_id_reaches_later_rides_over_that_road`

**Since then.** The test of this fix found that it also took the later trips of a neighbour of 785 m, which shared only 12 m with the retired road.
An heir's own trips now go only if the shared stretch is three tenths of either road (`tests/store/test_erased_heirs.py`).
