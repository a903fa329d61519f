# 428. A row with a split cell was stored with its columns shifted

**Status:** partly fixed

**Found by:** the independent test of the clients

**How it showed.** An unquoted `High St, north` in a row with an empty last cell had a speed stored as the seconds: 14.9
s for 120 s, with no label. 0.5.0 did the same.

**Cause.** Empty cells beyond the header were always taken for spare delimiters.

**Fix.** Such a row is refused, and named, if a whole row nearby has fewer cells and a number stands where its seconds
would have been pushed. It is still read if those rows all fill their last cell and have numbers there too.

**Cost.** A sound row is refused if it has a spare delimiter that others lack, and a number after its seconds, in a log
whose last cell is sometimes empty.

**What failed.** A log in which every row is split, or only the split rows leave the last number out, has the bytes of
one with spare delimiters, which must be read.

**Test.** `tests/files/test_sound_logs.py::test_a_row_with_a_split_cell_is_named_though_its_last_is_empty`, and the two
after it. The last is expected to fail. Its script passes on an installed build.
