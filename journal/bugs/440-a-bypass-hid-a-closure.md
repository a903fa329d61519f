# 440. A closed road's trips went to its service road if a bypass opened too

**Status:** fixed

**Found by:** the independent test of the fix of 427

**How it showed.** A bypass replaced a main road, whose service road took its id and its trips. 0.5.0 did the same.

**Cause.** As many roads joined the two junctions as before, so none seemed to have gone.

**Fix.** Only those that are like the road or a twin of it are counted.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_service_roads.py::test_a_store_and_a_peer_tell_them_apart`. Its script passes on an
installed build.
