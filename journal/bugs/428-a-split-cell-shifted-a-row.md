# 428. A row with a split cell was stored with its columns shifted

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** An unquoted `High St, north` in a row with an empty last cell had a speed stored as the seconds: 14.9
s for 120 s, with no label. 0.5.0 did the same.

**Cause.** Empty cells beyond the header were always taken for spare delimiters.

**Fix.** Such a row is refused, and named, if a number stands where its seconds would have been pushed, and a cell is of
a kind that narrower rows nearby never have in that column. It takes 10 of those rows, or as many as there are long
ones.

**Cost.** A sound row is refused if it has a spare delimiter that others lack, and a number after its seconds where they
have none.

**What failed.** Judging by the one narrowest row refused sound logs (436). A log in which nearly every row is split, or
whose split rows have cells of the usual kinds, has the bytes of one with spare delimiters, which must be read.

**Since [rows are judged by themselves](../csv-rows.md).** A long row is refused whenever a number stands where its seconds would have
been pushed. The refusal names `--ragged`, for a log whose rows only end in spare delimiters.

**Test.** `tests/files/test_sound_logs.py::test_a_row_with_a_split_cell_is_named_though_its_last_is_empty`, and the two after it.
