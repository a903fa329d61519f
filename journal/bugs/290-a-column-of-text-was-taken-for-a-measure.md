# 290. Short rows were refused under a column named `district` or `account`

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** 6 of 30 sound rows were refused. 0.5.0 stored all. It was never released.

**Cause.** `dist` and `count` inside any word marked a column of numbers, whatever its cells held.

**Fix.** The name counts only if no cell is filled, and only by its whole last word.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_a_column_of_text_is_not_taken_for_a_measure_by_its_name`.
