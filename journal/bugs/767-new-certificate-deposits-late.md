# 767. A phone with a new authority's certificate loses its deposits

**Status:** fixed

**Found by:** the independent test of phones, on the fix of another bug

**How it showed.** The app was closed 15 s after it got the certificate. At the last step of replacing the authority,
its deposits were dropped.

**Cause.** It deposited under the new signer only after its next check-in.

**Fix.** The signer is part of each record's digest. So a new one is a change like any other: it is sent at once, by a
new link, and the status has `shared_until` until its receipt.

**Test.** `test_a_phone_whose_certificate_has_a_new_signer_owes_all_its_deposits_again` in
`tests/deposits/test_ledger.py`.
