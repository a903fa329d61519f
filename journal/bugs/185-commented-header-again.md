# 185. Rows were still read by a header that was commented out

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** Road 20's 33 s was published as 20 s for road 33, if the comment began with a tab or `//`, or
the file began with a commented header.

**Cause.** The fix of bug 162 knew only a leading `#`, and remembered only whether the very first header had
one.

**Fix.** Any usual comment mark counts, and one plain header ends the trust in marked ones. A line under a
marked header is not taken for its units.

**Cost.** A line of units that names two columns, under a header that starts with `#`, now stops the file, with
the cause.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_no_row_is_read_by_a_header_that_is_commented_out`. Its script
passes on an installed build.
