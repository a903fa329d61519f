# 940. A turn's queue that reaches back past one road is pooled over both turns

**Status:** partly fixed

**Found by:** the project's own tests

**How it showed.** A route that passed such a queue took 153 s for 120, with no label.

**Cause.** An exit looks one road ahead, so on the road before that, both kinds of rider name the same one.

**Fix.** A route is labelled if a road's time goes `by_turn`, and the roads just before it, however many, have experts who are `divided`, or stops with no cause on the map that add 15% to the route (`api/doubts.py`). Their time is still the pooled one.

**Cost.** The consensus has two more fields. On a map with no marks, a short route with a long light just before such a road is labelled needlessly.

**What failed.** A second exit in the store, and in every answer and question, would mend the time. It needs a new format of each, and was not built.

**Test.** `tests/model/test_turns.py`. The time is expected to fail in `tests/known/test_model_limits.py`.
