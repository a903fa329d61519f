# 617. A phone that is made a box is pooled twice, and cannot erase

**Status:** fixed

**Found by:** the independent test of the keepers

**How it showed.** After `ca renew --role fog` one device counted as two experts, and its erase had a receipt but left
its deposits.

**Cause.** A box speaks under its name, and nothing withdrew what the phone had deposited under its aliases.

**Fix.** Once a network has boxes, the authority gives the role `fog` to no key that it has signed as a phone or relay.
The operator revokes that key, which withdraws its deposits, and enrols a new one.

**Test.** `test_a_phone_becomes_a_box_only_with_a_new_key` in `tests/enrolment/test_roles.py`.
