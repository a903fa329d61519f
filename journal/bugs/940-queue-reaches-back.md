# 940. A turn's queue that reaches back past one road is pooled over both turns

**Status:** partly fixed

**Found by:** the project's own tests

**How it showed.** A route that passed such a queue took 153 s for 120, with no label.

**Cause.** An exit looks one road ahead, so on the road before that, both kinds of rider name the same one.

**Fix.** A leg is labelled if its experts are `divided` and the next road's time goes `by_turn` (`api/doubts.py`). Its time is still the pooled one. There is no label three roads back, or where one device has timed both kinds.

**Cost.** The consensus has two more fields.

**What failed.** A second exit in the store, and in every answer and question, would mend the time. It needs a new format of each, and was not built.

**Test.** `tests/model/test_turns.py::test_a_queue_that_reaches_back_two_roads_is_labelled`. The rest is expected to fail in `tests/known/test_model_limits.py`.
