# 70. Over a real network the client missed replies that used their deadline

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** With a 60 ms round trip, 6 trips and 3 questions of 16 were `unavailable`, and no `stale`
answer came.

**Cause.** The client left a fixed 8 or 25 ms for the way there and back.

**Fix.** The node says how long it held each question, so the client measures the round trip, and leaves that
much, up to half of the time left. A trip's deadline is written once its connection is open.

**Cost.** A far node has that much less time to search. Through a plain tunnel on loopback, two round trips must
be measured first.

**What failed.** Counting the time to connect as distance shortened a local trip's deadline. So did a freeze of
the app during the stream's upgrade. Neither counts now.

**Test.** `tests/client/test_callers.py::test_a_far_node_is_told_to_reply_a_round_trip_sooner`. On an installed
build, `remote_client_misses_last_replies` passes.
