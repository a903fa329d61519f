# 1013. A box that said it was revoked kept its deposits, and vouched for an erased one

**Status:** fixed

**Found by:** the third independent test of the operator's tools

**How it showed.** It was one of two, and had been replaced by the guide. Waking phones got the erased answer with no label.

**Cause.** It had only the shortest proof, which names the certificate. Its tables were emptied only if its key was named.

**Fix.** Any mark of its own counts as its key's.

**Cost.** None.

**What failed.** The first fix also counted the mark of a service that had renewed the certificate. Replacing the service would have
emptied every such box. A review caught that.

**Test.** `tests/enrolment/test_roles.py::test_a_box_that_is_only_shown_the_proof_of_its_revocation_is_shut_out`, and the test after
it.
