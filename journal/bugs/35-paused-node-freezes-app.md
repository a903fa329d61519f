# 35. A paused node froze the app's event loop for good

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Fifty tasks asked in a loop, and the node was paused for 10 s. The app's loop never ran
again.

**Cause.** After 256 unheard questions the client refused at once, and `ask` then never yielded. Only the loop
could end that state.

**Fix.** `ask` yields when it is refused at once, as does a call that cannot connect. A callback that asks again
is refused on the loop's next round. The reason is now `unavailable`, as documented, where it was `busy`.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_a_refusal_at_once_still_lets_the_loop_run`,
`tests/client/test_anywhere.py::test_a_callback_may_ask_again_at_each_refusal`. On an installed build,
`paused_node_freezes_the_app` passes.
