# 940. A turn's queue that reaches back past one road is pooled over both turns

**Status:** open

**Found by:** the project's own tests

**How it showed.** A route that passed such a queue took 153 s for 120.

**Cause.** An exit looks one road ahead, so on the road before that, both kinds of rider name the same one.

**Fix.** None. Trips would need a second exit, in the store and in every answer and question. That was not tried.

**Cost.** None.

**Test.** Expected to fail in `tests/known/test_model_limits.py`.
