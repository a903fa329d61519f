# 762. A phone that once heard of a lost zone does not deposit again for a new service

**Status:** fixed

**Found by:** the independent test of the changes to phones and enrolment

**How it showed.** With its new token it ran, and its road was a vouched `unknown`. The fix of 683 brought this in, and no
release had it.

**Cause.** A phone deposits again when a number rises: its generation, plus its zones' latest loss. That fell when it left
the lost zone.

**Fix.** A phone with a generation is told of every zone's loss.

**Cost.** Each `ca lost` makes all such phones deposit again.

**Test.** `tests/enrolment/test_signers.py::test_a_phone_that_has_left_a_lost_zone_deposits_again_under_its_next_signer`
