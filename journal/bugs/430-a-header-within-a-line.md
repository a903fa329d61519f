# 430. A further header with no line break before it was missed

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Two logs were joined, and the first had no last line break. One row was named as bad, and the second
log was stored under the first's header: 14.9 s for 120 s. 0.5.0 did the same.

**Cause.** A line that began like a row was never searched for a header.

**Fix.** A row of the wrong width that has all but one of the required columns' names stops the file there.

**Cost.** The line must be broken even if the two headers agree.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_a_further_header_with_no_line_break_before_it_stops_the_file`. Its
script passes on an installed build.
