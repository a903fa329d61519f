# 461. Of two stored logs that were joined, one was stored again on another road

**Status:** fixed

**Found by:** the independent test of the store's fixes, fifth pass

**How it showed.** A log from before new ids and one from after were imported again as one file. The first one's 500
rows were stored on the road that has its id now. It came with the fix of 418. 0.5.0 passes.

**Cause.** A call got one verdict. The later log differed from the trips of the road that had its id, so the earlier one
was taken for another road's as well.

**Fix.** That verdict spares a segment with 30 or more rows in fine units, such as seconds, which all match.

**Cost.** A sort of the rows in such a call, which was not timed.

**What is left.** The earlier log is still stored again if it is shorter, has a corrected row, or is in coarse units
such as whole minutes. Import it by itself, or in the present ids.

**What failed.** A verdict for every segment was not chosen: in a feed in whole minutes, many roads agree in all their
rows by chance, and would lose them (463). Undoing 418 would lose trips too, in logs that are in the present ids.

**How it ended.** The store no longer guesses. It refuses a file's rows whose id has named another road at those times, until `observe --map` says whose ids they are. See [identity](../identity.md).

**Test.** `tests/store/test_logs_and_new_ids.py::test_stored_logs_in_the_ids_of_two_maps_add_nothing_when_joined`.
