# 1103. Valid GPX in ISO-8859-1 or UTF-16 was refused

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** The error said to save it as UTF-8.

**Cause.** GPX was opened as CSV files are.

**Fix.** UTF-16 is known by its byte order mark. In any other encoding only the ASCII is needed.

**Cost.** None.

**What failed.** Going by the declaration was not built. It would refuse files in UTF-8 that declare UTF-16, which are read today.

**Test.** `tests/files/test_traces.py::test_gpx_is_read_in_any_encoding`
