# 922. A service that has lost its register misses phones

**Status:** fixed

**Found by:** the operator's guide, which listed it

**How it showed.** If every copy lost `enrolled.db`, a revocation or a reinstall left the phone's deposits to lapse.

**Cause.** Only the register knew a name's keys.

**Fix.** A revocation needs no register now: see [what keepers match](../what-keepers-match.md). A service whose register has a gap
enrols no new key, unless its token says `first`. That lasts until a whole copy refills it, or the service is replaced.
A file beside the register shows that it was emptied. Hubs repeat how far each register had got, which shows a restored backup or a new folder.

**Cost.** As for 683. After a loss with no copy, every phone needs a new token. A backup or a new folder is found out only at the first
visit of a hub that knew better, so a reinstall before that is still missed. So is one whose old key no hub had been told of.

**What failed.** The pseudonym cannot serve a reinstall, since the old key and the new share it. Telling them apart takes a
count of that name's installs, which is what was lost. Two designs were worked out and not built:

- Retire the pseudonym at every enrolment of a name that the register lacks. Every rider's first install looks like that, so each box would keep a mark for each of millions.
- Do so only while the register is known to be incomplete. One that is restored from a backup cannot know, and a copy that lags looks the same.

**Test.** `tests/enrolment/test_revoking.py::test_no_reinstall_leaves_a_key_in_that_the_register_has_lost`, and the two after it.
