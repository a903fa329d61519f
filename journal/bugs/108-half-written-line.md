# 108. A log's half-written last line was stored

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** 18 s was stored for 186, and the true row was then a second trip or a conflict.

**Cause.** A last line with no line break was always taken to be whole.

**Fix.** It is named and left out if its last cell is shorter than in each of the up to 20 rows above, and by
more than chance: there are 20, or it is under a fifth of their values, or they are ids of one length. So is one
that ends exactly with a block of 4,096 bytes, as a writer's buffer, a full disk and a power cut leave it.
So is the only row with too few cells, if 20 stand above it or one of those keeps the delimiter of an empty cell.

**Cost.** A finished file whose last cell is like that needs a line break at its end. So does one in 4,096 of
the others that have none.

**What failed.** A cut elsewhere in the last column, in a cell like the others, is still stored. It is the same bytes as
a finished file with no last line break, as many editors save it, and that must be read whole.

**Since [rows are judged by themselves](../csv-rows.md).** The comparisons with the rows above are gone. A last line that
lacks a cell is refused as any short row is, and the rule of 4,096 bytes stays. A line that is cut anywhere else within its last cell is
stored, even where the fix above caught it. It has the bytes of a finished file, so no reader can tell.

**By the map.** A whole number that loses a digit is at most a tenth of itself. So an unended last `seconds` under 0.7 times its road's
free-flow time is named. That catches every such cut of a time up to seven times free flow. Refusing every unended line was not chosen,
since it would refuse a row of each file that is saved without one.
That refused a sound last row at 45 km/h on a street of 30 (1463), so a road's last time in the log now counts in place of its free-flow time, if it is less.

**In 0.9.0.** The guesses by block and by map are deleted. A last line with no line break is always named if its last cell could have been cut.
That costs each file that is saved without one an error for one row, which a line break and a second import mend.

**Test.** `tests/files/test_sound_logs.py::test_a_log_that_is_cut_anywhere_gives_only_rows_that_it_has_when_whole`
