# 271. A service road between the same junctions was taken for the main one

**Status:** fixed

**Found by:** random chains of maps, run on stores and on peers' rules in one process

**How it showed.** Towns had service roads 15 m from a main road, between the same two junctions. In 1,500 towns, of
which a fifth had such roads, 10 stores and 25 pairs of peers gave one of the two the other's time.

**Cause.** An id that still named a like road was believed, though the map had renumbered most roads. And a road with
the old place and length was believed, though a new survey had changed most lengths and two roads could be meant.

**Fix.** Where most roads have new ids, a road's id is no evidence. Where most were measured again, a copy is no
evidence between two like roads that join the same junctions, and the id decides. 3,000 such towns now show none.

**Cost.** Such a pair is set aside when new ids and a survey come at once. A peer then loses any road that moved by
over 2 m, even one that kept its id by chance.

**What failed.** Nothing.

**Test.** `tests/store/test_same_road.py::test_a_service_road_between_the_same_junctions_is_not_taken_for_the_main_one`.
