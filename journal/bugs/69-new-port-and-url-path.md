# 69. The client did not follow its node, and `ask` dropped a URL's path

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** After a restart on another port the client said `unavailable` for good. Under `/north`, `ask`
sent its token to `/`.

**Cause.** The URL and token were read once. The stream's request was written with a fixed path.

**Fix.** A client made from a config reads both for each new stream or call. The stream goes under the URL's
path.

**Cost.** Two small files are read for each HTTP call, which was not timed.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_a_client_follows_its_node_to_a_new_port_and_token`,
`tests/client/test_anywhere.py::test_a_question_goes_to_the_path_of_the_clients_url`. On an installed build,
`client_never_follows_a_new_port`, `url_prefix_is_dropped_by_ask` pass.
