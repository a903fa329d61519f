# 637. An erased road returned with a copy of a store of 0.3.0

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** It was shared again, with no warning.

**Cause.** That release kept no record of its erases, and a store of its format was doubted only if the folder had no controls.

**Fix.** Such a store beside later controls has been put back, so sharing stops until the rider turns it on.

**Cost.** It also stops if nothing was erased.

**Test.** `tests/store/test_former_releases.py::test_a_store_of_format_1_that_is_put_back_shares_nothing`
