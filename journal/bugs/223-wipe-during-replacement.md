# 223. During a replacement, a wiped box could not join after the guide's revocation

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass

**How it showed.** The box said that `revoked.pem` had no list from the new authority, and refused its devices.

**Cause.** The guide's copy of `ca/revoked.pem` overwrote the file that joined both authorities', so the
successor's closing list was left only in the data folder.

**Fix.** The old authority's file carries that list too, from when the successor is made.

**Cost.** One more block in the file during a replacement. After `--no-successor` the operator must still join the
two files, as the guide now says.

**What failed.** Nothing.

**Test.**
`tests/secure/test_succession.py::test_the_old_authority_s_file_alone_serves_a_wiped_node_that_trusts_both`. Its
script passes on an installed build.
