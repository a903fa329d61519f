# 167. An asker could send a query that no hub could read

**Status:** fixed

**Found by:** the fuzzing of messages

**How it showed.** With a view of nearly the longest list, an asker between two sides of a cut sent a query that
did not decode.

**Cause.** It allowed for a list that had grown by a row, and so named seats beyond the last.

**Fix.** It names none beyond the last.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/routing/test_fuzzing.py::test_an_asker_between_two_sides_names_no_seat_beyond_the_longest_list`.
