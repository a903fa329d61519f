# 681. A forbidden stream, or a numpy float, is called `unavailable`

**Status:** fixed

**Found by:** the independent tests of the clients and in the field

**How it showed.** `ask` with a signed token gave a refusal that was worth a retry. Uncompiled, a `due` from numpy failed its question and those beside it.

**Cause.** The client looked only for 401. Only compiled code made a plain float of `due`.

**Fix.** 403 raises `NotAllowed`. `due` and `margin_s` are made floats. A `trust` that is no PEM file raises `BadRequest`.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/client/test_plain_mistakes.py`: `test_a_stream_that_is_forbidden_is_not_worth_a_retry` and `test_a_numpy_float_is_a_float`
