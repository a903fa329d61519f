# 68. An embedded node failed after the main thread's end, after a fork, and on uvloop

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** It could not store once the main thread had returned. It could not be entered again while
forked workers lived. On uvloop it stopped closing idle connections.

**Cause.** Python shuts its thread pools down with the main thread. Children shared the folder's lock and the
sockets. uvloop's handle for a wait of 0 has no `when`.

**Fix.** The node has its own threads (`node/threads.py`). A forked child lets go of the lock and the sockets
(`node/forks.py`). The listener keeps the time of its sweep itself. Leaving `embed` also runs to its end if it
is cancelled.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_an_embedded_node_stores_after_the_main_thread_has_returned`,
`tests/client/test_anywhere.py::test_an_app_that_has_forked_can_embed_its_node_again_on_the_same_ports`,
`tests/client/test_anywhere.py::test_an_embedded_node_that_is_cancelled_as_it_leaves_still_closes_its_store`,
`tests/client/test_callers.py::test_idle_connections_are_closed_one_after_another_on_a_loop_like_uvloop`. Its
five scripts pass on an installed build.
