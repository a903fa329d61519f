# 429. A map's row that lacked a cell was loaded with its columns shifted

**Status:** partly fixed

**Found by:** the independent test of the clients

**How it showed.** One row lacked its length, under a last column `lanes`. A leg on that road took 2 s for 36. 0.5.0 did
the same.

**Cause.** The test for slipped cells (116) was made only in logs.

**Fix.** It is made in maps too, unless 10 or more rows nearby are short.

**Cost.** A map in which under 10 of some thousands of rows leave out a last number is refused, with the line and the
remedy. 0.5.0 read it.

**What failed.** Among many short rows a faulty one is still loaded. It has the bytes of a sound one, and the rule for
logs would refuse the whole map of any writer that leaves out empty last cells, so that no node would start.

**Test.** `tests/files/test_sound_logs.py::test_a_map_s_row_that_lacks_its_length_is_named`, which has an expected
failure, and the next. Its script passes on an installed build.
