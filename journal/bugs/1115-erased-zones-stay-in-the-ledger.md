# 1115. The numbers of erased zones stayed in a phone's file of deposits

**Status:** fixed

**Found by:** the independent test of the fixes to routing, as a lead from reading

**How it showed.** A deleted row's key, which names its zone, stayed in the file's index until the file had grown by 64 KB.

**Cause.** The fix of 954 replaced the hourly sort by one that only keepers' rows bring on.

**Fix.** Any deletion brings one on too.

**Cost.** A phone writes that small file anew after it forgets a zone.

**Test.** `tests/deposits/test_shelf.py::test_the_key_of_a_phones_deleted_row_leaves_the_file`
