# 683. A revoked phone is still served, or gets back in

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** A phone was refused, yet its deposits were served: after the service was replaced, while the authority
was, and while the service's disk was full. A new service enrolled a revoked key.

**Cause.** The authority listed a name or a service, and keepers matched only keys. One service's register joined the two,
and a new service began with none.

**Fix.** A seal also stands for the phone's name and its signer: see [what keepers match](../what-keepers-match.md). A new
service takes over the old register, and boxes hand it the keys that were retired for good. A service that cannot write tells
hubs from memory. See [revoking a name](../revoking-a-name.md).

**Cost.** Replacing the service deletes all its phones' deposits, with no label, until each has a new token. Deposits made
before this release name no signer, so they outlast a replacement by up to a lease.

**What failed.** With a full disk, a box first tried to hand the service the very lists that it could not save, and so each
of its visits failed.

**Test.** `tests/enrolment/test_machine.py`, `tests/enrolment/test_revoking.py` and
`tests/enrolment/test_running.py::test_a_phones_deposits_go_with_its_service_and_return_with_its_new_token`
