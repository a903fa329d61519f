# 567. Beside a third road, an unchanged service road still got the main road's trips

**Status:** fixed

**Found by:** the independent test of the last fixes to maps and the authority

**How it showed.** Three roads 12 m apart had their ids lowered by one, and the first was redrawn. The second said 30 s for 60. 0.5.0 does the same.

**Cause.** The third road was taken for the second, as if that had moved along with the first (565).

**Fix.** The roads between two junctions count as having moved together only if all of them fit so.

**Cost.** If one of three such roads moves into another's very place and length, and the third does not move just so, a road's trips are set aside (569).

**What failed.** Nothing.

**Test.** `tests/store/test_service_roads.py::test_a_service_road_that_takes_the_main_road_s_id_is_told_beside_a_third_road`.
