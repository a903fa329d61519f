# 544. A row that `//`, `--`, `%` or `;` comments out is stored, if its first cell is text

**Status:** limit

**Found by:** the independent test of the last fixes to reading files

**How it showed.** Eight rows such as `//t4,2,...,clear,194` were stored with no message. The box said 196 s for a road of 62 s.
0.5.0 does the same. Before a time, `/*`, `!`, `*` and `'` are read past too.

**Cause.** Only `#` starts a comment, and an id or a note may be any text.

**Fix.** None. Comment rows out with `# `.

**Cost.** None.

**What failed.** Nothing was built. The rule for `#` asks whether the cell would look like its neighbours without the mark. For these marks it
would refuse sound rows: one id in 4,096 starts with `//` in base64, and with `--` in its form for URLs.

**Since [rows are judged by themselves](../csv-rows.md).** `//t4` is a sound id, and nothing in the row says otherwise. To refuse it
would drop sound rows from every large log with base64 ids. The manual says that only `#` starts a comment.

**Test.** `tests/files/test_sound_logs.py::test_an_id_may_start_with_a_mark_that_makes_a_comment_in_other_formats`.
