# 17. A retry got 409 if its time had over six decimals

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** A trip was sent alone, and again beside a row whose segment was a string.

**Cause.** A quick path let msgspec round the time, and the usual one cut it off. The other rows decided which
was used.

**Fix.** The quick path is gone. Every row goes through `parse_observation`.

**Cost.** Reading a large upload is slower. It was not timed. A trip that 0.5.0 stored with a rounded time keeps
that time.

**What failed.** Nothing.

**Test.** `tests/client/test_callers.py::test_a_time_is_read_alike_whatever_else_is_in_the_call`. On an
installed build, `retry_gets_a_conflict`, `nanosecond_retry` pass.
