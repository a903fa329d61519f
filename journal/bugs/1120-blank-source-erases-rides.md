# 1120. An erase by a blank source took every row that has none

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** `erase(sources=[" "])` erased all of a phone's ride legs, and reported success. An unset variable in a script would do the same.

**Cause.** Names are stripped, and the store reads a row with no source as having an empty one. A blank id or journey matched nothing.

**Fix.** An erase with a blank id, source or journey is refused, and erases nothing.

**Cost.** None.

**Test.** `tests/store/test_erased_names.py::test_a_blank_name_is_refused`.
