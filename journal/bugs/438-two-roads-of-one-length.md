# 438. Trips went to an equally long road between the same junctions

**Status:** fixed

**Found by:** the independent test of the fix of 427

**How it showed.** A loop became one-way, or a bus lane closed, and its trips were published for the road that was left.
0.5.0 did the same. They also changed roads if two equally long ones both moved by their distance apart, which 0.5.0 got
right. No id had changed.

**Cause.** A tie between a road and its twin counted for the road, and an exact copy always won.

**Fix.** The id breaks the tie. While all are still there, a segment with the road's ids that is more like it than like
a twin wins over any copy.

**Cost.** If one of two identical roads closes and the other gets a new id, the trips of both are set aside.

**What failed.** If the one that is left takes the closed one's id, nothing tells them apart (427).

**Test.** `tests/store/test_service_roads.py::test_two_roads_of_one_length_are_told_by_their_ids`. Its script passes on
an installed build.
