# 544. A row that `//`, `--`, `%` or `;` comments out is stored, if its first cell is text

**Status:** fixed

**Found by:** the independent test of the last fixes to reading files

**How it showed.** Eight rows such as `//t4,2,...,clear,194` were stored with no message. The box said 196 s for a road of 62 s.
0.5.0 does the same. Before a time, `/*`, `!`, `*` and `'` are read past too.

**Cause.** Only `#` starts a comment, and an id or a note may be any text.

**What failed.** At first nothing was built. The rule for `#` asks whether the cell would look like its neighbours without the mark. For these marks it
would refuse sound rows: one id in 4,096 starts with `//` in base64, and with `--` in its form for URLs.

A list of the usual lengths of random ids came next. A mark before an id of 9, 14, 19, 20, 25, 30, 41 or 84 characters passed it.

**Fix.** A whole row that starts with `//`, `--`, `/*`, `%` or `;` is refused, as one with `#` is, unless its first cell is quoted.
It is read only if that cell looks like random base64, a row above has one just as long, and none has one shorter by the mark. `--hash-rows` reads them all.

**Cost.** The first row of one log in 4,096 with such ids is refused, with the cause. It has the same bytes as a comment.

**Test.** `tests/files/test_sound_logs.py::test_another_formats_comment_mark_needs_the_users_word`, `test_a_random_id_is_told_from_one_that_is_commented_out`
and `test_a_row_with_any_base64_id_can_be_commented_out_with_slashes`.
