# 108. A log's half-written last line was stored

**Status:** partly fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** 18 s was stored for 186, and the true row was then a second trip or a conflict.

**Cause.** A last line with no line break was always taken to be whole.

**Fix.** It is named and left out if its last cell is shorter than in each of the up to 20 rows above, and by
more than chance: there are 20, or it is under a fifth of their values, or they are ids of one length.

**Cost.** A finished file whose last cell is like that needs a line break at its end.

**What failed.** A cut cell that looks like the others is the same bytes as a finished file with no last line
break, so it is still stored.

**Test.** `tests/files/test_observation_files.py::test_a_last_line_is_left_out_only_if_it_looks_half_written`.
It has that case as an expected failure. Its script passes on an installed build.
