# 761. Replacing the service revives an erase

**Status:** fixed

**Found by:** the independent test of the changes to phones and enrolment

**How it showed.** A box was down during an erase that got its receipt. After `ca delegate --replace` it brought the answer
back. The fix of 683 brought this in, and no release had it.

**Cause.** The withdrawal went with its signer. The deposit that it hid had another.

**Fix.** A fallen signer's record becomes a withdrawal, with its number and its end.

**Cost.** The aliases stay until their lease ends.

**Test.** `tests/enrolment/test_signers.py::test_a_record_that_was_replaced_under_a_fallen_signer_does_not_return`
