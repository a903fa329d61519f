# 678. One flipped bit gave 500s, and then a traceback at the start

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** A bit turned a row's journey into a blob.

**Cause.** The checksum covers four columns, and the others' types were not checked.

**Fix.** Such a row counts as damaged, and an erase still finds it by its names. Text that is no UTF-8 is read with a replacement character.

**Cost.** A few tests of type for each row that is read.

**Test.** `tests/store/test_erased_names.py::test_a_column_of_another_type_breaks_no_call`
