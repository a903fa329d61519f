# 1803. After an erase of everything, a trip that an app sends again is stored

**Status:** open

**Found by:** [the second test of files and dates](../second-test-of-files.md)

**How it showed.** An app's six trips were erased with `--everything`, and sent again. All were stored. After any other kind of erase they are left out.

**Cause.** That erase promises to leave no hash of a trip (1680).

**What failed.** Nothing was built. One design was weighed on paper: keep the time of the last erased trip, and leave out apps' sends up to it.
That time is itself a fact about an erased trip. It would also drop a history that an app loads on purpose after the erase. So the choice is between two promises, and is no impossibility.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_nor_is_one_stored_after_an_erase_of_everything`, which is expected to fail.
