# 37. A `Client` never replied on a second loop, or after a callback was cancelled

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** An `ask` on a new event loop was silent. One callback's `CancelledError` cost five other
questions their replies.

**Cause.** The client kept the first loop's socket and timer. It caught only `Exception`, so the timer was not
armed again.

**Fix.** Each loop has its own connections, which `asyncio.run` closes as it ends. Whatever a callback raises is
reported, but for an interrupt or an exit, and the timer is always armed again.

**Cost.** A look-up by process and loop for each question, not timed.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_a_client_serves_one_loop_after_another_and_several_at_once`,
`tests/client/test_anywhere.py::test_a_callback_that_is_cancelled_costs_no_other_question_its_reply`. On an
installed build, `client_on_second_loop`, `cancelled_callback_costs_others_their_replies` pass.
