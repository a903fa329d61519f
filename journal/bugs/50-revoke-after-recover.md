# 50. After a restore, `ca revoke NAME` said "Revoked" and revoked nothing

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A phone got a new key after the authority's backup. The restored authority revoked its name
with exit 0, and the phone went on asking.

**Cause.** A revocation listed only the keys in the ledger, and a restored ledger knew only the old one. That
is so before `ca recover` too, and where a copy has signed a second key for a name that it had lost.

**Fix.** A ledger that may have a gap also lists the name with a date. That shuts out every certificate of the
name that starts no later, whatever its key, and the name's next certificate starts after it. A restored
ledger also refuses to renew a listed hub in a lower role.

**Cost.** A new kind of entry in `revoked.pem`, kept until the authority expires: one for each revocation by
name after a restore.

**What failed.** The first fix refused to revoke a name whose known keys were all revoked. Before recovery the
old key still looks valid, so the command went on reporting success.

**Test.** `tests/secure/test_restores.py::test_revoking_a_name_shuts_out_a_key_that_it_got_since_the_backup`
and the two after it. Its script passes on an installed build.
