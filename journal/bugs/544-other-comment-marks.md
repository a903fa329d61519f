# 544. A row that `//`, `--`, `%` or `;` comments out is stored, if its first cell is text

**Status:** partly fixed

**Found by:** the independent test of the last fixes to reading files

**How it showed.** Eight rows such as `//t4,2,...,clear,194` were stored with no message. The box said 196 s for a road of 62 s.
0.5.0 does the same. Before a time, `/*`, `!`, `*` and `'` are read past too.

**Cause.** Only `#` starts a comment, and an id or a note may be any text.

**What failed.** Nothing was built. The rule for `#` asks whether the cell would look like its neighbours without the mark. For these marks it
would refuse sound rows: one id in 4,096 starts with `//` in base64, and with `--` in its form for URLs.

**Fix.** A whole row that starts with `//`, `--`, `/*`, `%` or `;` is refused, as one with `#` is, unless its first cell is quoted or
looks like random base64. `--hash-rows` reads them all. Such an id must also have the length of 8, 12, 16, 20, 24, 32 or 64 bytes,
or of a Nano ID, and no mark turns one of those lengths into another. An id of another length that starts with a mark needs the option.

**What is left.** A mark before an id of 9, 14, 19, 20, 25, 30, 41 or 84 characters still passes. Refusing all such rows would end that,
but would refuse one sound row in 4,096 of the commonest ids.

**Test.** `tests/files/test_sound_logs.py::test_another_formats_comment_mark_needs_the_users_word`, and `test_a_random_id_is_told_from_one_that_is_commented_out`.
`test_a_row_with_any_base64_id_can_be_commented_out_with_slashes` is expected to fail.
