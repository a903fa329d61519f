# 119. A range of over two hours was read as an offset from UTC

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** `T07:00-10:00` was offered at hour 18.

**Cause.** After a `T`, only ranges of up to two hours were suspected.

**Fix.** Any that starts on the hour or half hour and ends later that day is refused, unless the offset is the
city's own. A JSON row that gives a key two values, a lead of the same test, is refused too.

**Cost.** A log with another zone's offset and no seconds loses such rows, with the cause.

**What failed.** Nothing.

**Test.**
`tests/files/test_observation_files.py::test_a_bad_row_is_named_by_line_and_cause_and_costs_no_other`. Its
script passes on an installed build.
