# 3405. An embedded node that is stopped during `sync` can never be started again

**Status:** fixed

**Found by:** an independent tester, in `clients/stop_during_sync_locks_the_app_out`

**How it showed.** Each later start in that process failed with "another node is using the data folder".

**Cause.** A call was shielded from its caller's cancellation, and nothing ended it when the node stopped. So `sync` went on, and swapped a lock that had been let go for a pipe that nothing would close. Any other call could outlive the node too.

**Fix.** The embedded node owns its calls. A stop lets no new one begin, waits half a second, and cancels the rest before it takes the node apart. A lock that has been let go is not swapped.

**Cost.** A stop can take half a second longer. A call that it ends gets `Unavailable`, and may or may not have taken effect.

**Test.** `tests/client/test_stopping.py`.
