# 1101. A trace with semicolons was refused if one fix had three decimals

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** 42 of 50 real tracks have such a fix. The error named options that `ride` lacks.

**Cause.** An empty list of the columns that may have a decimal comma was read as all columns.

**Fix.** Only a missing list means all.

**Cost.** None.

**Test.** `tests/files/test_traces.py::test_a_table_is_read_with_any_number_of_decimals`
