# 38. A stalled reader of the log froze the node

**Status:** fixed

**Found by:** the independent test of the product in the field

**How it showed.** With standard error's pipe full, the next log line stopped all replies, and SIGTERM did not
end the process.

**Cause.** The event loop wrote the log itself.

**Fix.** A thread writes it. Up to 1,000 lines wait, the rest are counted, and the end of the process waits
only a moment for them.

**Cost.** A process that is killed may lose its last lines. An embedded node logs through its app's handlers,
as before.

**What failed.** Nothing.

**Test.** `tests/secure/test_upkeep.py::test_a_reader_of_the_log_who_stalls_stops_nothing`. Its script passes
on an installed build.
