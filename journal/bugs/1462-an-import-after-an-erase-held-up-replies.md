# 1462. An import after an erase held up a box's replies

**Status:** fixed

**Found by:** the fifth independent test of the clients

**How it showed.** With a million rows erased, the next import of one row held up every reply for half a second, and so again after each erase.

**Cause.** All hashes were sorted in one call, which keeps the interpreter's lock. Each erase dropped the result.

**Fix.** They are dealt out by their first two bytes, and never sorted. An erase adds its own. In the same run the slowest reply now took 11 ms.

**Cost.** Up to 65,536 small buffers. The first import after a start still reads them all, though replies go on.

**What failed.** Nothing.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_an_erase_does_not_have_the_next_import_read_all_earlier_ones_again`
