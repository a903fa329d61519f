# 343. An observation with a repeated key was stored

**Status:** fixed

**Found by:** the independent test of the clients, files and store

**How it showed.** `{"segment": 5, "segment": 6, ...}` got 200, though a repeated field is to be refused in
any call that changes something.

**Cause.** Observations are decoded in pieces, apart from the other calls and their check.

**Fix.** Both use one check. The quick decoder cannot see a repeat, so its result counts only if the piece has
no more commas than its keys need. Otherwise the objects are decoded one by one.

**Cost.** Observations with commas in their strings or in nested values take the slower decoder.

**What failed.** Nothing.

**Test.** `tests/client/test_bodies.py::test_an_observation_with_a_repeated_key_is_refused`.
