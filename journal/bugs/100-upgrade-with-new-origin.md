# 100. An upgrade that came with a new origin set every trip aside

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass

**How it showed.** A 0.4.0 store with three roads had nothing on offer after starting on a map with a new
origin.

**Cause.** Format 2 kept no sample of its map, so the change of coordinates was not seen.

**Fix.** The store's own roads serve as the sample. If there are two or more, and all have moved alike with
their junctions and lengths, the new map's own lengths show that it is no even grid.

**Cost.** A store with one road still sets it aside, since that road may have moved.

**What failed.** Nothing.

**Test.** `tests/store/test_former_releases.py::test_its_few_roads_are_found_under_a_new_origin`.
