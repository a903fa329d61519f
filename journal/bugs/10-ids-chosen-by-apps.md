# 10. Forked workers got the answer to another worker's question

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Four workers forked from one `Client`. 15 of 20 answers were another road's, and vouched for.

**Cause.** The client seeded its ids before the fork, and the node sent an app's id into the network, where a
hub replayed a reply by id.

**Fix.** The node draws a query's id if the app's is in use there, and routing salts each (see 153). An app's id means something on its own stream alone, and one that is
in use there is refused. The client keeps its state by process and loop.

**Cost.** Each reply on the stream has one more field, `routed`, with the network's id. The node keeps a table
entry for each open question. Neither was timed.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_apps_that_choose_the_same_id_each_get_their_own_road`,
`tests/client/test_anywhere.py::test_a_reply_has_the_id_under_which_the_network_knew_it`. On an installed build,
`forked_workers_swap_answers` passes.
