# 36. `BlockingClient` never returned after a close or a fork

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Up to 4 of 8 threads waited for ever after a close. In a forked child every call did.

**Cause.** A call could be queued on a loop that then stopped. A fork copies no thread.

**Fix.** Calls are accepted under a lock, and those left when the loop ends raise `Unavailable`. A child starts
its own thread and connections, and leaves its parent's alone.

**Cost.** A close waits up to 1 s for other threads' calls.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_closing_a_blocking_client_ends_every_other_threads_call`,
`tests/client/test_anywhere.py::test_clients_work_in_a_forked_child_and_go_on_working_in_the_parent`. On an
installed build, `blocking_close_strands_threads`, `blocking_client_after_fork_hangs`,
`blocking_client_after_fork` pass.
