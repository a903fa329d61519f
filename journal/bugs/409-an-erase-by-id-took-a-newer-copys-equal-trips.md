# 409. An erase by id took equal trips from a newer copy of the store

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** One van's trips were erased by id on an older copy. The newer copy was put back, and lost another
van's equal trips. 0.5.0 did the same.

**Cause.** A trip with no equal in the store that was in place left a fingerprint of its content alone.

**Fix.** After an erase by id, the fingerprint also holds which of the equal trips it was.

**Cost.** One more hash for each trip of a store that is put back. If a copy that ran on elsewhere got two equal trips
in the other order, it loses the other one, and not both.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_an_erase_by_id_spares_an_equal_trip_that_only_a_newer_copy_has`.
