# 94. A box that was revoked by `--key` before `ca recover` stayed on the list

**Status:** fixed

**Found by:** the independent test of the operator's tools, first pass

**How it showed.** It counted as missing until it was retired by hand.

**Cause.** The retirement was left to recovery, but the name was stored nowhere.

**Fix.** A copy notes the names that it revokes, and recovery retires them.

**Cost.** None measured.

**What failed.** Nothing.

**Test.**
`tests/secure/test_restores.py::test_a_lost_box_that_is_revoked_by_its_key_is_retired_by_the_recovery`. Its
script passes on an installed build.
