# 222. A retirement did not spread from the retired box, if that started with it

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass

**How it showed.** `revoked.pem` was copied to the retired box while it was stopped. 150 s after its start, the
others still counted it as missing.

**Cause.** Hubs fetch lists only from hubs. The fix of bug 96 sent the list only ahead of revocations, and a
retirement has none.

**Fix.** A node that is not on its own list sends it to any hub that has an older one.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/secure/test_revoked_box.py::test_the_list_spreads_from_a_retired_box_that_starts_with_it`. Its
script passes on an installed build.
