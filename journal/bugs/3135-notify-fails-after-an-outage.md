# 3135. `notify` and `sync` fail with 500 after 8 to 10 s offline

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `clients/notify_fails_after_eight_seconds_offline`

**How it showed.** The reply was `RuntimeError: dictionary changed size during iteration`.

**Cause.** The phone nudged each of its homes, and a nudge can end a dead link.

**Fix.** It goes over a copy.

**Test.** `test_the_network_may_return_at_any_moment_of_an_outage` in `tests/deposits/test_retold_erases.py`.
