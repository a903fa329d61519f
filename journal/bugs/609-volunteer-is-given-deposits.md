# 609. Riders' deposits are given to other riders' phones

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** After two outages, 3 or 4 of 7 volunteers answered from a stopped rider's deposits.

**Cause.** A phone that regained the boxes before its volunteer did took the volunteer for a second side, and sent each
side the same records.

**Fix.** Every batch leaves by one function, which gives figures only to boxes. A hub that is no box also drops them,
for the sake of phones of 0.7.0. The volunteer's side then lacks that phone's later changes, and its answers are
labelled anyway.

**Test.** `test_a_volunteer_on_a_second_side_is_given_no_figures_and_would_take_none` in
`tests/deposits/test_ledger.py`. It hands the batch over itself, since twelve seeds of the whole story never made the
volunteer a second side.
