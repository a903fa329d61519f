# 1267. The queue for a withheld road slowed every turn

**Status:** partly fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Riders always queued to turn into a road that they hid. Straight on was vouched for at 297 s, for 120.

**Cause.** They named no exit, and such an expert is heard for any turn.

**Fix.** If that road is held up, to 1.5 times its free-flow time and 20 s more, the answer names the road itself as its exit. No route takes that one. If that leaves them out, and nobody is known to have taken the route's turn, it is labelled.

**Cost.** On such a road a reader can tell a withheld exit from none. It still cannot tell which. So a route into that very road may get others' time, with a label: 190 s for 367.

**What failed.** Naming it on every road would have shown that for all of a phone's hidden ends. At first a route had no label if others with no exit were left, so three old trips overruled the queue on the riders' own turn.

**Test.** `tests/model/test_turns.py::test_a_queue_for_a_withheld_road_is_not_taken_for_another_turns`. That route is expected to fail in `tests/known/test_model_limits.py`.
