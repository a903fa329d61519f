# 71. `observe` made other calls late, or fail

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** A slow generator made other threads' questions take 1.5 s, and 100,000 long ids 1 s. 120
waiting calls made every trip fail.

**Cause.** The rows were gathered and encoded in one piece on the client's loop. All calls shared 100
connections.

**Fix.** `BlockingClient` gathers on the caller's thread. Rows are encoded 1,000 at a time, with a rest between.
Each kind of call has its own 100 places.

**Cost.** 1 ms of rest for each 1,000 rows.

**What failed.** With a bare yield between pieces, questions were still late in one run of two, probably since
the loop took Python's lock back before other threads woke.

**Test.**
`tests/client/test_anywhere.py::test_a_blocking_client_goes_through_a_generator_on_the_callers_thread`,
`tests/client/test_anywhere.py::test_the_loop_runs_while_many_observations_are_written`,
`tests/client/test_anywhere.py::test_calls_that_wait_for_the_store_hold_up_no_trip`. On an installed build,
`observe_from_a_generator_makes_asks_late`, `long_ids_make_asks_late`, `waiting_observations_block_trips` pass.
