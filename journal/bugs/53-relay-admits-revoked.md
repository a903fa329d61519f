# 53. A relay that stepped up as a hub admitted revoked phones

**Status:** fixed

**Found by:** the independent test of links and the node's runtime

**How it showed.** The boxes lost power, a relay volunteered, and a phone that had been revoked earlier linked
to it.

**Cause.** Phones' revocations went only to peers that were hubs at the time.

**Fix.** They go to every peer whose certificate lets it take calls, which covers deputies and retired boxes
too.

**Cost.** A device with the role `relay` receives every revocation. The traffic was not measured.

**What failed.** Nothing.

**Test.** `tests/secure/test_upkeep.py::test_a_relay_hears_of_revoked_phones_before_it_is_a_hub`. Its script
passes on an installed build.
