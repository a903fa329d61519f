# 110. The client gave up on an erase after 300 s

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** `hivewise erase` said that the node did not reply in time, though it allows 1,800 s.

**Cause.** aiohttp's session has a limit of its own, of 5 minutes.

**Fix.** The session has none. Each call has its own.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_a_long_call_is_cut_short_by_no_timer_but_its_own`. On an
installed build, `long_erase_gives_up_at_five_minutes` passes.
