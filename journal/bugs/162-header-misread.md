# 162. Rows were read by a header that was not theirs

**Status:** fixed

**Found by:** the independent test of the later fixes to the store and to reading files

**How it showed.** Road 20's 33 s was published as 20 s for road 33: under an old header that was commented
out, and under a partial header just below the first.

**Cause.** The fix of bug 148 took any comment that names the columns for a header. That of bug 150 took any
partial header in the second line for units.

**Fix.** Units must stand in the columns that they belong to. A comment that names the columns in another
order is a header if the first starts with `#` too, and is otherwise refused as ambiguous.

**Cost.** Such a file is read only up to that line until it is mended.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_no_row_is_read_by_a_header_that_may_not_be_its_own`.
Its script passes on an installed build.
