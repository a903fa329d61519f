# 341. One short deadline in a burst had the rest refused unsent

**Status:** fixed

**Found by:** the independent test of the clients, files and store

**How it showed.** Of 4,000 questions asked at once, the first with 20 ms and the rest with 2,000, a healthy
node's client refused 3,627 as `unavailable`.

**Cause.** The client took its node for silent once the clock passed a deadline. The question could still be
unsent, or its reply unread because the app had not let its loop run.

**Fix.** A node is silent only once the client's timer has ended a question with no word from it, and it had
been called on for over half of that question's time.

**Cost.** An app that submits to a silent node without letting its loop run can queue more than 256 questions.
Each still ends by its own timer.

**What failed.** Nothing.

**Test.**
`tests/client/test_healthy_nodes.py::test_a_deadline_that_passes_inside_the_app_is_no_silence_of_the_node`.
