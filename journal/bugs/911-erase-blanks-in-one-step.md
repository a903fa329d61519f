# 911. An erase in a large store holds up observations

**Status:** partly fixed

**Found by:** `bench.node.erases`

**How it showed.** Among 10 million rows, observations waited [7 to 19 s](../erases.md), and roads were withheld for minutes. Converting a million rows also holds up the first start by 11 s.

**Cause.** The whole file was blanked in one step. The whole model is also gone over in one, to withhold an erase's roads and to renew the usual spread. A store is converted before the node starts.

**Fix.** The file is blanked 32 MB at a time, with observations in between. Among 3 million rows on 300 roads, the last step of an erase took 0.9 to 1.4 s, and now takes under 0.1 s.

**Cost.** The pages that change between two slices are read twice.

**What failed.** The blanking was not the longest step. Erasing a day, which touches every road, still has steps of 4 to 7 s among those rows, in which the model is gone over (single runs, uncompiled, on a busy machine). Neither that nor the conversion was tried.
Among 300,000 rows and 28,000 contexts, there are three such passes of 0.7 to 1.1 s under a profiler: the roads' return, and two renewals of the usual spread.

**Test.** `tests/store/test_scrub.py::test_a_large_file_is_blanked_in_slices_whatever_is_stored_between`. `tests/known/test_long_erases.py` is expected to fail, for both the model and the conversion.
