# An embedded node with no socket and no web library

An embedded client dialled its own node over loopback, Kotlin and Swift had no way in but HTTP, and the install had grown to 39.9 MB of the 40 allowed.

The client now hands calls to the node directly, and `bridge.call` does the same with JSON text. Both go through the table of calls and the decoding that HTTP uses.

| To make room | Verdict |
| --- | --- |
| Hold `cryptography` at an older, smaller release | Not tried. It would hold back its fixes too. |
| Ship no bytecode | Not tried. Each start would compile the source. |
| Make aiohttp an extra, with `embed(path, http=False)` | Chosen: 39.9 to 26.8 MB on Python 3.15, and 39.2 to 25.5 on 3.11. It costs apps an upgrade step. |

By `python -m bench.interfaces --parts ask`, two rounds on a crowded machine, so only the large differences mean much. The router changed between the two as well.

| Change | Measure | 0.6.0 | After |
| --- | --- | ---: | ---: |
| `ask_many`, in place of a task for each question | The app's processor time for 500 | 15.3 ms | 5.6 ms |
| No socket | Processor time for one embedded question | 0.25 ms | 0.20 ms |
| No socket | The wait for it | 1.18 ms | 1.17 ms |
| `hivewise ask` imports only the half of the client that asks | The command | 638 ms | 338 ms |

We expected the socket to be much of an embedded question's wait. It was not.
