# 930. A wiped phone was pooled twice for up to 2 s

**Status:** fixed

**Found by:** a random fault schedule

**How it showed.** A consensus counted both of its keys.

**Cause.** The new key's deposit reached keepers before the old key's revocation.

**Fix.** A new alias from a hub that has other revocations is withheld until the keeper has the same, for at most 3 s. It counts
for labels meanwhile.

**Cost.** Such a deposit is served up to 3 s later.

**What failed.** Putting off its receipt was rejected, since the grace has no 3 s to spare.

**Test.** `tests/sim/test_pooled_once.py::test_a_wiped_phones_new_key_is_never_pooled_with_its_old_one`.
