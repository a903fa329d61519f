# 963. The authority and the service do not know each other's phones

**Status:** limit

**Found by:** the manual's limits, which listed it

**How it showed.** A reinstall left the old key valid if the authority had enrolled it, and it had never called the service.
Revoking a mistyped name said "Revoked".

**Cause.** Neither had the other's names.

**Fix.** `delegation` has the authority's phones, encrypted for the service, which retires such a key at a reinstall. An
offline authority cannot know the service's names. So the command says which names it could not check, and the service's log
and `ca show` name those that match no phone.

**Why a typo cannot be refused.** The authority is offline. Its folder is the same whether or not the service has enrolled `vam`, so `ca revoke CA vam` must do
the same in both cases. In one of them a refusal would leave a stolen phone in. The revocation does take effect, on any phone that has that name.

**Cost.** A name and 18 bytes in `delegation` for each phone that the authority enrolled.

**Test.** `tests/enrolment/test_revoking.py::test_a_reinstall_replaces_a_key_that_never_called_the_service` and
`test_a_mistyped_name_is_shown_by_the_service`. `test_a_mistyped_name_is_refused` is expected to fail.
