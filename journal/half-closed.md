# Callers that stop sending, and headers that only trace

## The end of a caller's input

A caller may close its sending side after its request, and then read. In a field trial of 0.6.0, 9 of 10 such questions got no reply, and at
most 1 of 10 uploads was stored. There were two causes. asyncio closes a connection at the end of its input, unless
the protocol asks to keep it. And the fix of [bug 43](bugs/README.md) took that end for a hang-up, so that a call which
its app has given up cannot undo a later one.

Both callers send the same bytes and the same FIN. They differ only in what they do with a byte that is sent to them: a closed socket
answers with a reset.

| Option | Result |
| --- | --- |
| Answer questions regardless, and drop the rest | Uploads are still lost with no reply. |
| Have the Python client reset a connection that it gives up | Bug 43 returns for every other client. |
| Refuse an ended call if another change began after it arrived | Two half-closed uploads at once would refuse each other. |
| Probe with `100 Continue` | HTTP/1.0 forbids it, and a script that reads the first line would take it for the status. |
| **Probe with the response's own first letters** | Chosen. The caller reads exactly the usual bytes. |

Only the last was built. The node sends `H`, waits 10 ms, sends `T`, and asks the socket for an error. On Linux's loopback the reset comes within the
write. The wait is for systems where it may not, and none of those was tried. Calls that change something come only from the same machine, so
no network lies between. The same trial now gets 10 of 10 replies to both kinds, with all 10 uploads stored, and bug 43's still passes.

Only a half-closed call that is not a question pays the 10 ms. A body that ends early gets 400 at once, or it would hold
one of the four places for uploads for 10 s. aiohttp does not say when it has no request left, so the connection closes once the loop
has gone round ten times with none begun. asyncio's TLS cannot stay half open, so that remains a limit of the public listener.

## Tracing headers

A proxy is known partly by its vendor's prefix, such as `X-Amzn-`. But an app's own tracing library adds `X-Amzn-Trace-Id`, and its
upload got 403. Baggage headers carry the app's own keys, so `uberctx-user-ip` looked like a proxy's too.

Dropping the vendors' prefixes would have missed any proxy that adds nothing else. So a header whose name says that it traces or labels a request
is no sign, and any other beside it still is.
