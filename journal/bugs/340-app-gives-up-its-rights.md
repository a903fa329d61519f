# 340. A client stopped working once its app gave up its rights

**Status:** fixed

**Found by:** the independent test of the clients, files and store

**How it showed.** An app called `Client.from_config`, and then lost the right to enter the data folder's
parent. Every question was refused as `unavailable`. 0.5.0 answered.

**Cause.** The client kept the last URL and token where it could not read them, but not the folder's identity.

**Fix.** It reads all three at the start, and keeps each until it can read it again. A copy of a data folder
still cannot reach the original's node.

**Cost.** None known.

**What failed.** Nothing.

**Test.** `tests/client/test_healthy_nodes.py::test_an_app_may_lose_the_right_to_read_the_data_folder`.
