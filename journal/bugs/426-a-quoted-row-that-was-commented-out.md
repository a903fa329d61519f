# 426. A commented-out row was stored if its first cell was quoted

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Seven rows such as `#"t5",5,...` were stored, and a box offered 194 s for a road of 62 s. 0.5.0 did
the same.

**Cause.** The line was split before its `#` was taken off, so the quotes stayed in the cell, which was then like no
other (295).

**Fix.** The `#` is taken off first.

**Cost.** None beyond that of 295.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_a_row_that_is_commented_out_is_named`. Its script passes on an installed
build.
