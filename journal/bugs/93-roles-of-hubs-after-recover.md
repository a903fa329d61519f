# 93. After `ca recover`, the authority took relays for boxes, and boxes for relays

**Status:** fixed

**Found by:** the independent test of the operator's tools, first pass

**How it showed.** A network of relays listed no more of them. Enrolling a box retired a running box that had
once been a relay.

**Cause.** The ledger's roles said which listed hubs were phones, and recovery regains no roles.

**Fix.** The listed hubs are all relays or all boxes, and the signed list now says which.

**Cost.** One more field in the list. For a list that 0.5.0 signed, the ledger's roles still decide.

**What failed.** Nothing.

**Test.** `tests/secure/test_restores.py::test_relays_that_were_listed_since_the_backup_are_known_as_relays`
and the next. Its scripts pass on an installed build.
