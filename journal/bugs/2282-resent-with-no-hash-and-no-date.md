# 2282. A trip that has no hash is stored again before the erase's date counts

**Status:** open

**Found by:** a test of phones on real processes, from the manual

**How it showed.** A journey was erased under 0.8.0. After the upgrade everything was erased, and the app sent the journey again. Its 40 legs were stored.

**Cause.** An erase of everything keeps only [the hashes of sends](1803-resent-after-erasing-everything.md), which 0.8.0 does not write, and its date counts only after a week.
Likewise, a clock that leaps a week ahead deletes those hashes. If it comes back on the erase's day, nothing keeps out that day's trips until midnight.

**What failed.** On paper only. To keep the hashes of 0.8.0 for the week would keep each trip's road, which the erase promises to remove. To count the date at once would drop the trips that the rider makes later that day.
The erase's time of day would mend the second case, and was not built.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_an_erase_of_everything_remembers_what_0_8_0_erased`, and the one before it, are expected to fail.
