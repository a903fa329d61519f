# 989. A caller that closes its sending side gets no reply over TLS

**Status:** open

**Found by:** [the work on such callers](../half-closed.md)

**How it showed.** The public listener closes the connection with no reply. Over plain HTTP the caller gets one.

**Cause.** asyncio's TLS cannot stay half open.

**What failed.** No fix was tried. It would need another TLS layer.

**Test.** `tests/known/test_sockets.py::test_a_caller_that_stops_sending_gets_its_reply_over_tls` is expected to fail.
