# 49. A proxy was known by only two headers

**Status:** fixed, but for a proxy that adds nothing

**Found by:** the independent test of the clients

**How it showed.** A call with `Via` and `X-Real-IP` passed for the owner's own.

**Cause.** Only `Forwarded` and `X-Forwarded-For` were looked for.

**Fix.** `node/http/proxies.py` knows the families of such headers, and a `Host` that names another machine. A
proxy that adds nothing sends the same bytes as a local app, so it cannot be seen. The manual says so.

**Cost.** A local app that reaches the node by a dotted name other than localhost's may only ask.

**What failed.** Nothing.

**Test.** `tests/client/test_callers.py::test_every_sign_of_a_proxy_counts`. On an installed build,
`proxy_with_other_headers_is_trusted` passes.
