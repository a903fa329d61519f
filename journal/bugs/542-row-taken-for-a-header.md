# 542. A sound map's row was taken for a header

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** A map had two columns of flags, and the row `-41,41,42,20250,250,500,36,Y,X`. The node did not start,
and spoke of a further header. 0.5.0 loads that map. The fault was never released.

**Cause.** A row was known for data only if its id was all digits. Any other with two of the columns' names was a header.

**Fix.** A row is data if its id is a number in any form, by the rule that the reader uses elsewhere.

**Cost.** One more match of a pattern for each row, which was not timed.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_a_map_s_row_with_the_cells_x_and_y_is_no_header`.
