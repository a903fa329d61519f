# 544. A row that `//`, `--`, `%` or `;` comments out is stored, if its first cell is text

**Status:** partly fixed

**Found by:** the independent test of the last fixes to reading files

**How it showed.** Eight rows such as `//t4,2,...,clear,194` were stored with no message. The box said 196 s for a road of 62 s.
0.5.0 does the same. Before a time, `/*`, `!`, `*` and `'` are read past too.

**Cause.** Only `#` starts a comment, and an id or a note may be any text.

**What failed.** Nothing was built. The rule for `#` asks whether the cell would look like its neighbours without the mark. For these marks it
would refuse sound rows: one id in 4,096 starts with `//` in base64, and with `--` in its form for URLs.

**Fix.** A whole row that starts with `//`, `--`, `/*`, `%` or `;` is refused, as one with `#` is, unless its first cell is quoted or
looks like random base64. `--hash-rows` reads them all. So `//` or `--` before an id that is itself base64 still passes.

**Test.** `tests/files/test_sound_logs.py::test_another_formats_comment_mark_needs_the_users_word`, and the test after it.
