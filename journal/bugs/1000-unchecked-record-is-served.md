# 1000. A record from a box far behind in revocations was served while it was checked

**Status:** fixed

**Found by:** the project's own review of an earlier fix

**How it showed.** A revoked phone's deposit came from a box that was over 2,048 revocations behind, and was served for a moment.

**Cause.** The long check is done in slices, after the record is filed.

**Fix.** A new alias waits until its zone's check is done. Its confidence counts for labels meanwhile.

**Cost.** Labels for that long.

**What failed.** Nothing.

**Test.** `tests/deposits/test_forgetting.py::test_a_record_from_a_fellow_that_is_far_behind_is_not_served_until_it_is_checked`.
