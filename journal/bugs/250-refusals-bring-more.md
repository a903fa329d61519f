# 250. One refused row got most of a sound log refused

**Status:** fixed

**Found by:** the independent test of the last store and model fixes

**How it showed.** Three logs left out an empty last cell. Of 1,000 rows each, 49, 12 and 406 were stored.

**Cause.** A short row was judged by how many others were short, which says nothing of the cell that it lacks.

**Fix.** It is judged by whether a cell can have slipped (116). These are the sound rows that were read, of 990
that took 30 to 200 s. Logs that end with text were read whole throughout.

| Last column | Filled in | 0.5.0 | By the share of short rows | Now |
| --- | --- | --- | --- | --- |
| Passengers, 1 to 4 | 5%, 50%, 95% | 990 | 990, 781, 949 | 990 |
| Odometer | the same | 990 | 990, 740, 942 | 990 |
| Speed, 10 to 60 | the same | 990 | 990, 849, 944 | 49, 503, 944 |

**Cost.** The last line: where the column's numbers are like the seconds, every short row is refused and named,
with the remedy. 0.5.0 read those, though its manual said that a row with too few cells is refused.

**What failed.** No rule can read that log whole and store no wrong number, since a row that lacks its seconds has
the same bytes as a sound one. A named refusal was chosen over a wrong number that nobody sees.

**Since [rows are judged by themselves](../csv-rows.md).** `--ragged` reads each of these logs whole, and the refusal names it.

**Test.** `tests/files/test_sound_logs.py::test_a_log_that_leaves_out_a_number_like_its_seconds_is_read_whole`.
