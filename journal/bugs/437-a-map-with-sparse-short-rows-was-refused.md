# 437. A map whose unnamed roads left out the last cell was refused

**Status:** fixed

**Found by:** the independent test of the fixes of 428 and 429

**How it showed.** A map of 20,000 roads had 40 short rows, and some streets were named `66`. The node did not start. No
release did this.

**Cause.** The first fix of 429 counted short rows only nearby, and any number in a later column raised the doubt.

**Fix.** They are counted over the whole file, and the row's last number must lie among that column's.

**Cost.** See 429.

**What failed.** Nothing.

**Since [rows are judged by themselves](../csv-rows.md).** Such a map needs `map_ragged`, which the refusal names.

**Test.** `tests/files/test_sound_logs.py::test_a_map_whose_writer_leaves_out_empty_last_cells_is_read_as_advised`.
