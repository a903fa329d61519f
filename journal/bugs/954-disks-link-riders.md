# 954. The boxes' disks link riders from home to work

**Status:** open

**Found by:** `bench.privacy.keepers`

**How it showed.** A thief with every box's disk links [far more riders](../../docs/privacy.md#what-an-observer-can-still-learn) than an asker can. In the test's city it is 77 of 200 by their figures, and 180 if it also knows which records came together.

**Cause.** The file is not encrypted. Renewals that fall due overnight go together, and the file keeps their order until it is next sorted.

**What failed.** No fix was tried.

**Test.** `tests/known/test_other_readers.py::test_when_records_came_links_no_more_riders_than_their_figures_do` is expected to fail. It works out the renewals from their real periods, and does not read a real file's order.
