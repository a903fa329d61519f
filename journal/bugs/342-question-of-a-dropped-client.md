# 342. A question was refused if the app dropped its client

**Status:** fixed

**Found by:** the independent test of the clients, files and store

**How it showed.** After `submit` on a `Client` to which the app kept no reference, the next garbage
collection refused the question as `unavailable`. 0.5.0 answered.

**Cause.** A client's connections close when they become garbage, and a pending question did not refer to
them.

**Fix.** They are kept while a question is pending, and become garbage after its reply.

**Cost.** None known.

**What failed.** Nothing.

**Test.**
`tests/client/test_healthy_nodes.py::test_a_question_outlives_its_client_and_the_connection_does_not`.
