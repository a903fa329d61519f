# 603. Striking a box or changing sectors revived an erase

**Status:** fixed

**Found by:** the independent test of keepers, the independent test of the operator's tools, and a review of the design

**How it showed.** After `ca retire --switched-off` or `ca sector`, a zone's new keepers counted as sound. An erased answer
returned, and lost zones were vouched for.

**Cause.** Earlier keepers were worked out from a history from which those boxes had been struck, and by today's sectors.

**Fix.** A list keeps for 31 days what it has struck or moved, apart from its seats, and says how far back it can tell. Quorums go
by the seats alone, as before.

**Cost.** A list grows by a few bytes for each such change.

**What failed.** Flagging the entry in place was rejected: 0.7.0 would have counted the box again, and its seat could not be
reused.

**Test.** `tests/deposits/test_standing.py::test_a_new_list_does_not_rewrite_who_kept_a_zone`.
