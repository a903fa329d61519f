# 158. With standard error closed, the log went into another file

**Status:** fixed

**Found by:** the independent test of the authority's and the runtime's fixes

**How it showed.** Under `2>&-` the log was appended to the node's notice. With all three streams closed, the
node did not start.

**Cause.** The log that no reader can stall writes to descriptor 2, which the first file to be opened had
taken. 0.5.0 did not have this bug.

**Fix.** The command opens `/dev/null` on each closed standard stream before anything else.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/secure/test_upkeep.py::test_no_file_takes_the_place_of_a_closed_standard_stream`.
Its script passes on an installed build.
