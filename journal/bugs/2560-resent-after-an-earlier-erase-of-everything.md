# 2560. Trips were stored again if 0.8.0 had erased everything

**Status:** fixed

**Found by:** [an audit on real processes](../audit-of-stage-3.md)

**How it showed.** A phone of 0.8.0 erased everything. After the upgrade it erased everything again, and the app sent its 88 trips once more. All were stored.

**Cause.** The fix of [bug 2282](2282-resent-with-no-hash-and-no-date.md) knew that 0.8.0 had erased trips by its file of erased rows. An erase of everything leaves no such file.

**Fix.** A store goes by its count of erases, and by the model's revision under which it was last open. That replaces the look at the files.

**Cost.** Between the upgrade and the next erase of everything, such trips are stored if they are sent again, as under 0.8.0.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_an_erase_of_everything_remembers_what_0_8_0_erased`
