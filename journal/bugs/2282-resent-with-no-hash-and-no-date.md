# 2282. A trip that has no hash is stored again before the erase's date counts

**Status:** fixed

**Found by:** a test of phones on real processes, from the manual

**How it showed.** A journey was erased under 0.8.0. After the upgrade everything was erased, and the app sent the journey again. Its 40 legs were stored.

**Cause.** An erase of everything keeps only [the hashes of sends](1803-resent-after-erasing-everything.md), which 0.8.0 does not write, and its date counts only after a week.
Likewise, a clock that leaps a week ahead deletes those hashes. If it comes back on the erase's day, nothing keeps out that day's trips until midnight.

**Fix.** The erase keeps its time of day as well. Once the hashes are gone, that time keeps out the earlier trips of its own day.
A store notes at its first start after 0.8.0 that it holds erasures with no hash of a send. The time of its next erase of everything then counts at once.

**Cost.** The disk shows when that erase was made, and not only its date. On such a store, a trip from before the erase that an app had never sent is left out a week sooner. The reply says so, and `if_erased` overrides it. Later trips and files are stored as before.
The time is only as good as the clock at the erase. If that was behind, the trips that it passed over have only their hashes.

**What failed.** On paper only. To keep the hashes of 0.8.0 for the week would keep each trip's road, which the erase promises to remove. To count the date alone at once would drop the trips that the rider makes later that day.
To count the time at once on every store needs no hashes at all, but would drop a corrected history that an app sends after erasing the old one.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_an_erase_of_everything_remembers_what_0_8_0_erased`, and the tests on either side of it.
