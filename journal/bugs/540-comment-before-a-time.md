# 540. A row that was commented out was stored, if the log's first column is the time

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** Seven rows such as `#2027-01-04T08:10:00,2,clear,190` were stored with no message. The box then
offered 191 s for a road of 62 s. 0.5.0 does the same.

**Cause.** The table's reader relies on a required column to refuse a `#`. But a date was read by its digits and
letters alone, whatever stood around them.

**Fix.** A date that starts with `#`, `//`, `--`, `%` or `;` is refused as commented out, and its line is named.
Numbers and weathers were refused so already.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_a_row_that_is_commented_out_before_its_time_is_named`.
