# 3203. Each revocation hashes every session's certificate, and greets every phone

**Status:** partly fixed

**Found by:** an independent tester, with `upkeep/revoked`

**Cause.** A new list was tried against each session by hashing its certificate's marks again, which took 3.6 ms with 750 sessions. And each linked phone that lacks a hub's revocation is greeted, asleep or not.

**Fix.** A session keeps its marks, so each is hashed once.

**What is left.** A frozen phone is still sent 11 packets before its link is dropped, so the script still exits 1. The tester tried sparing idle phones, but they then learn of a revoked box only at their next check-in.

**Test.** `test_a_revocation_hashes_no_bystanders_certificate_again` in `tests/secure/test_who_gets_in.py`. The rest is expected to fail in `tests/known/test_upkeep_limits.py`.
