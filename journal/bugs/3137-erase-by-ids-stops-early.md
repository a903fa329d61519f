# 3137. An erase by ids that waits behind another stops early

**Status:** fixed

**Found by:** an independent tester, with `store/erase_by_ids_behind_another_stops_early`

**How it showed.** Both calls got 200, and 12,000 of the 20,000 listed rows stayed stored and published.

**Cause.** A slice with fewer rows than it asked for passed for the last. The erase ahead had taken some of its rows.

**Fix.** A search goes by the numbers that it tried, and not by the rows that it found.

**Cost.** None.

**Test.** `tests/store/test_exact_erases.py::test_an_erase_by_ids_goes_on_past_rows_that_the_one_ahead_took`, and the seeded test of overlapping erases there.
