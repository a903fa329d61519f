# 221. `ca recover` took a retired authority for a successor

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass

**How it showed.** After a finished replacement and a restore, `ca revoke` refused, and named the old authority as
replacing the new.

**Cause.** A hub that had not restarted kept the closing list of the authority that it had dropped. The fix of bug
155 takes any other authority's list for a successor's.

**Fix.** A node drops that list with the rest.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/secure/test_succession.py::test_a_hub_keeps_no_list_of_an_authority_that_it_has_dropped`. Its
script passes on an installed build.
