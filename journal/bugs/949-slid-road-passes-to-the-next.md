# 949. A short road that slid along itself gave its trips to the next

**Status:** fixed

**Found by:** [the study of map updates](../comparing-maps.md)

**How it showed.** Three junctions that lie 12 m apart are each drawn 12 m further along their street. The trips between the first two then counted for the road before them.

**Cause.** Roads of two extracts were matched by their nearest lines, whatever their nodes.

**Fix.** A road that keeps its ways and both end nodes is first moved as far as both moved, up to 25 m, and wins a tie.

**Cost.** None seen. Andorra keeps 2,009 ids from 2013 to 2020, against 1,957, measured before the rule for ties.

**What failed.** A new road that has another's id, junctions, place and length still gets its history. That is the same row, so nothing can mend or test it.

**Test.** `tests/maps/test_overlaying.py::test_a_short_road_that_slid_along_itself_keeps_its_trips`
