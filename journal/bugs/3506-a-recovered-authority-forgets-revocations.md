# 3506. An authority that is recovered by the guide forgets the latest revocations

**Status:** fixed

**Found by:** an independent tester of the fix of [3202](3202-each-reinstall-stalls-every-box.md)

**How it showed.** The authority was restored, and recovered from the files that the guide names. Keys that it had revoked could be enrolled again.

**Cause.** That fix put every new list in a second file, which the guide and `ca recover` know nothing of.

**Fix.** Only the service's lists are appended. They come with each reinstall, and the authority needs none of them. The authority's own are rare, and rewrite the first file.

**Cost.** With a million retired keys, each `ca revoke` takes one turn of about 150 ms on each box, as in 0.9.0.

**Test.** `test_the_authoritys_own_lists_go_in_the_file_that_it_is_recovered_from` in `tests/secure/test_revocations.py`.
