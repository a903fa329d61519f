# 164. Of two offers in doubt for one road, the later hid the better

**Status:** fixed

**Found by:** the independent test of routing's later fixes

**How it showed.** A new map renamed one junction of a two-way street. A van with the old map knew one
direction well and the other poorly, and a poor answer was vouched for.

**Cause.** The fix of bug 140 files both offers under each direction, and only the last one counted.

**Fix.** The more confident one counts.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/sim/test_other_maps.py::test_two_directions_in_doubt_count_for_the_better_of_their_offers`.
Its script passes on an installed build.
