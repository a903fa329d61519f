# 157. A link to nowhere in `credentials` hid every later change

**Status:** fixed

**Found by:** the independent test of the authority's and the runtime's fixes

**How it showed.** A new `revoked.pem` was not loaded within 130 s, with no warning.

**Cause.** One failed `stat` made the whole folder's stamp empty, so it never differed.

**Fix.** Only that file is left out of the stamp.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/secure/test_upkeep.py::test_a_link_to_nowhere_hides_no_change_to_the_credentials`.
Its script passes on an installed build.
