# 43. An abandoned call undid a later one

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** During a pause, `share=True` timed out on a new connection. A later `share=False` was
acknowledged, and then undone.

**Cause.** Open connections are read before new ones, and the server began a call before it had read the hang-up
behind it.

**Fix.** Once a call's body is read, and with no wait before the device's queue, the server asks the socket
whether the caller has hung up. If so it drops the call.

**Cost.** A caller that closes its connection without waiting for the reply may have its call dropped.

**What failed.** Nothing.

**Test.**
`tests/client/test_callers.py::test_a_call_whose_caller_hung_up_before_it_was_read_is_not_carried_out`. On an
installed build, `abandoned_call_undoes_a_later_one` passes.
