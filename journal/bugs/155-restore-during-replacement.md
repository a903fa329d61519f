# 155. After a restore during a replacement, a revoked device got back in at the last step

**Status:** fixed

**Found by:** the independent test of the authority's and the runtime's fixes

**How it showed.** `ca revoke` reported success, and the van was answered again once nodes trusted only the
successor.

**Cause.** A ledger from before the successor was made did not know of it. A restored successor was told only
of the keys that it remembered signing.

**Fix.** `ca recover` notes any other authority whose list the hub holds, and `ca revoke` then refuses until
the operator has been told to revoke in both. A successor that may lack rows lists every key that it is given,
and all that the name has held until now.

**Cost.** Only a hub's data folder shows the successor, and a `revoked.pem` does not. A restored successor
cannot be recovered from a hub until the last step, since the list of hubs is the old authority's. It revokes
meanwhile.

**What failed.** Nothing.

**Test.** `tests/secure/test_succession.py::test_a_restored_successor_revokes_what_it_has_forgotten_signing`
and `test_a_backup_from_before_the_successor_learns_of_it_from_a_hub`.
Its script passes on an installed build.
