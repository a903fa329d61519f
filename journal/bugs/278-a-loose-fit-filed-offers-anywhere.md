# 278. A fit that was out by kilometres filed offers under roads that nobody had driven

**Status:** fixed

**Found by:** the random schedules 20943, 21359, 21422 and 27314, before any release had it

**How it showed.** Two editions of a map gave the same ids to different new roads. A hub with one relayed a confidence
for a context that no device had published. Its answers for that road would be labelled for nothing.

**Cause.** Over a quarter of the landmarks disagreed, so the fit had kilometres of slack. Offers were still filed as in
doubt where it put them.

**Fix.** A fit in doubt files offers only if its slack is at most 25 m. An overlay (272) must place over three
landmarks in four. An offer still goes under the road with its own id and junctions.

**Cost.** None measured: the 4,022 offers of 275 are all still filed under their true roads.

**What failed.** An overlay that placed half of the landmarks was met by chance on a sparse grid.

**Test.** `tests/sim/test_other_maps.py::test_a_fit_that_is_out_by_kilometres_files_no_offer_under_another_road`.
Among the 862 pairs of maps of schedules 20000 to 21599 and 27314, no sampled offer is filed under another road.
