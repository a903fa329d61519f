# 949. A short road that slid along itself gives its trips to the next

**Status:** open

**Found by:** [the study of map updates](../comparing-maps.md)

**How it showed.** Three junctions that lie 12 m apart are each drawn 12 m further along their street. The trips between the first two then count for the road before them.

**Cause.** Roads of two extracts are matched by their nearest lines, whatever their junctions' ids.

**What failed.** No fix was tried. A new road that has another's id, junctions, place and length also gets its history. That is the same row, so nothing can mend or test it.

**Test.** `tests/known/test_wrong_rows.py::test_a_short_road_that_slid_along_itself_keeps_its_trips` is expected to fail.
