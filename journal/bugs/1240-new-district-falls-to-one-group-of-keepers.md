# 1240. A large new district falls to one group of keepers

**Status:** open

**Found by:** tracing schedule 21149 for [bug 1080](1080-stand-ins-are-a-central-index.md)

**How it showed.** After an edition with 137 new zones, eight boxes among 226 kept 96 or 97 zones each, where the median was five. With offers there, each would be a central index.

**Cause.** A zone keeps its place on the ring for ever, and places are in the order of the zones. So new zones that lie together must all go between two old ones.

**Fix.** None. The manual's way round it is a new register, with which every node joins again.

**What failed.** Nothing was built. An edition would have to move zones between keepers, which only a new list does today.

**Test.** `tests/known/test_islands.py::test_a_new_district_is_shared_among_the_boxes` is expected to fail.
