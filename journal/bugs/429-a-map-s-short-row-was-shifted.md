# 429. A map's row that lacked a cell was loaded with its columns shifted

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** One row lacked its length, under a last column `lanes`. A leg on that road took 2 s for 36. 0.5.0 did
the same.

**Cause.** The test for slipped cells (116) was made only in logs.

**Fix in 0.6.0.** It is made in maps too, if the file has under 10 rows of another width, and the row's last number lies among
those of a later column.

**Cost.** A sound map is refused, with the line and the remedy, if one of its few short rows ends with such a number, as
2 s is among lanes of 1 to 4. 0.5.0 read it.

**What failed.** Among many short rows a faulty one is still loaded, and so is one whose slipped number is like no
other. Each has the bytes of a sound row, and a stricter rule kept nodes from starting (437).

**How it ended.** Any such short row now refuses the map, and the refusal names `map_ragged`. See [CSV rows](../csv-rows.md).

**Test.** `tests/files/test_sound_logs.py::test_a_map_s_row_that_lacks_its_length_is_named`.
