# 713. Going back to an earlier extract did not bring loops back

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** Andorra's extracts of 2021, 2013 and 2021 left 68 car roads retired, and many lost their answers.

**Cause.** A loop's two directions tie, and a retired road was passed over if an open one was only like its copy.

**Fix.** Ids break the tie, and an exact copy takes its place again.

**Cost.** 14 of the 68 still get a new id. Each has a successor, so its trips count.

**Test.** `tests/store/test_joined_roads.py::test_both_directions_of_a_loop_return_under_their_ids`
