# 3197. A revocation waits behind the others in its file

**Status:** open

**Found by:** an independent tester, with `stress/many_revocations_keep_a_revoked_answer`

**How it showed.** One file shut out 120,000 names and revoked a sleeping phone. The other four boxes vouched for its answer for 32 to 39 s.

**Cause.** All the lists that a box lacks go down one stream, three chunks at a time.

**What may mend it.** Widen the window while lists are owed, and send the newest first. Neither has been tried.

**Test.** Expected to fail, in `tests/known/test_upkeep_limits.py`.
