# 114. A past holiday moved two answers by one trip

**Status:** partly fixed

**Found by:** the independent test of the clients

**How it showed.** The weekday answer went from 74.8 to 60.6 s and the weekend's from 45.4 to 54.3 s, which gave
away one trip and its date.

**Cause.** A new calendar learned every context again, with no test for a whole step.

**Fix.** A context that would move by less than a step keeps its cell. An erase on that road learns all its
contexts again. If the map or the release changes too, the cell to keep is learned by the old calendar first.

**Cost.** Up to a step's trips stay under the old kind of day. A context left with under three trips is
withdrawn. A start with both changes learns every trip twice.

**What failed.** Nothing.

**What is left.** Those trips still move if their context is later learned again for another cause, as under a
map with new ids. The store would have to keep each road's old calendar through every map, which was not built.

**Test.** `tests/store/test_durability.py`: the three tests of a past holiday. The rest is an expected failure
in `tests/store/test_past_holidays.py`. Its scripts pass on an installed build.
