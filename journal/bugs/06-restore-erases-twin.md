# 6. An erase that was done again took equal trips too

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** Of 12 trips, equal in pairs, 6 were erased by id. Putting an old store back left none.

**Cause.** A fingerprint covered only the trip's content.

**Fix.** Where an equal trip stays, the fingerprint covers the row's number too. That is the same in every
copy, where an id may have been given or lengthened since.

**Cost.** An erase by id looks up its trips' equals. Fingerprints that 0.5.0 kept still cannot tell equal
trips apart.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_an_erase_by_id_that_is_done_again_spares_equal_trips`. Its
scripts pass on an installed build.
