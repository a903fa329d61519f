# 3412. Putting back a copy of a large store deletes rows that nobody erased

**Status:** fixed

**Found by:** an independent tester, with `operator/restored_large_store_loses_rows_never_erased`

**How it showed.** A copy of 2.4 million rows was put back after half were erased. Then 4 and 6 of the others were gone too.

**Cause.** The erase is done again by fingerprints of 40 bits, three for each row. So 3 x erased x kept / 2^40 rows match by chance.

**Fix.** New fingerprints have 64 bits, in a file of their own, `erased-trips`. The old ones are still read.

**Cost.** Three more bytes for each erased row.

**What is left.** A hash cannot be lengthened. So a copy from before an erase that 0.9.0 or an earlier release carried out has the old odds. Take a new copy after the upgrade.

**Test.** `tests/store/test_exact_erases.py::test_rows_whose_short_fingerprints_agree_are_told_apart`, and the test after it.
