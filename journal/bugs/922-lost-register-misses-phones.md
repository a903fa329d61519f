# 922. A service that has lost its register misses phones

**Status:** partly fixed

**Found by:** the operator's guide, which listed it

**How it showed.** If every copy lost `enrolled.db`, a revocation or a reinstall left the phone's deposits to lapse.

**Cause.** Only the register knew a name's keys.

**Fix.** A revocation needs no register now: see [what keepers match](../what-keepers-match.md). A reinstall still leaves the
old key in, and its deposits served, until that key next calls the service or lapses.

**Cost.** As for 683.

**What failed.** The pseudonym cannot serve a reinstall, since the old key and the new share it. Telling them apart takes a
count of that name's installs, which is what was lost. Two designs were worked out and not built:

- Retire the pseudonym at every enrolment of a name that the register lacks. Every rider's first install looks like that, so each box would keep a mark for each of millions.
- Do so only while the register is known to be incomplete. One that is restored from a backup cannot know, and a copy that lags looks the same.

Replacing the service does shut every such key out, and the guide says so.

**Test.** `tests/enrolment/test_revoking.py::test_a_name_is_revoked_by_any_clock_and_with_no_register` passes.
`test_a_reinstall_replaces_a_key_that_the_register_has_lost` is expected to fail.
