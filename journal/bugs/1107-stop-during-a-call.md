# 1107. The bridge's `stop` during an erase gave 500

**Status:** fixed

**Found by:** the independent test of the clients and connectors, with no script

**How it showed.** The erase returned a `RuntimeError`.

**Cause.** Its next step was given to the store's thread, which had ended.

**Fix.** Any call that outlasts the store gets 503, and is told to be made again.

**Cost.** None.

**What failed.** Waiting for the call was not built, since a phone has only seconds to stop and an erase may take minutes.

**Test.** `tests/client/test_embedded.py::test_a_call_that_a_stop_cuts_short_is_told_so`
