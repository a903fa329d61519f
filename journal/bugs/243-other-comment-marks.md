# 243. Rows were read by a header that was commented out with another mark

**Status:** fixed

**Found by:** the independent test of the model's later fixes

**How it showed.** Under a header that began with `'` or `<!--`, road 20's 33 s was stored as road 33's 20 s.

**Cause.** The fix of bug 185 listed the marks, while a column's name loses any punctuation.

**Fix.** Any punctuation at the start of a line is a mark, unless the header before began with the same.

**Cost.** A further header in another order is refused if it begins with other punctuation than the first.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_no_row_is_read_by_a_header_that_is_commented_out`. Its script
passes on an installed build.
