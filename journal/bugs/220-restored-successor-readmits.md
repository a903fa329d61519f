# 220. A restore of the successor let a revoked device back in at the last step

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass

**How it showed.** During a replacement a van got its new certificate and was revoked. `ca2` then came back from an
earlier backup. After the last step the van got 20 of 20 answers.

**Cause.** Nodes were given only the old authority's lists, and drop those with it. The successor's own record of
the revocation was in its folder alone.

**Fix.** The old authority's `revoked.pem` carries the successor's lists, so nodes hold them from the start, and
`ca recover` finds them at any hub. The successor lists every key and ban that is revoked meanwhile, and not only
those that it has signed.

**Cost.** A new kind of block in `revoked.pem`, and one more entry for each such device. A test that said nodes
need not hear of those now says that they hear of just those.

**What failed.** Having nodes keep a dropped authority's lists was rejected on paper: if its key has leaked,
whoever has it could revoke every device for good.

**Test.** `tests/secure/test_succession.py::test_no_restore_of_the_successor_readmits_a_device_at_the_last_step`.
Its script passes on an installed build.
