# 87. A process that gets no processor time replies late

**Status:** limit

**Found by:** the city's runs, and the independent test under load

**How it showed.** With the node stopped for 600 ms, a question over plain HTTP is answered after that. So is one through the Python client, if the app is
stalled. An outage among 2,000 packed phones once had 21 late replies, which nobody had matched to stalls.

**Cause.** Only the node, or the client's timer in the app, can refuse in time, and neither runs.

**Fix.** None is possible for a stall, and no late reply was found that had another cause.

**Cost.** None.

**What failed.** The search for another cause. The outage was played again at its size: 2,000 phones and 16 boxes, packed into two
processes on two cores of a busy machine. The checker matched every late reply to a stall of its app's process that held
it up by its whole lateness.

| Commit | Late replies | With no stall | Latest, by ms | Longest stall, ms |
| --- | ---: | ---: | ---: | ---: |
| `43d7d4b` | 8 | 0 | 9 | 95 |
| `101726b` | 23 | 0 | 36 | 116 |
| `101726b` | 11 | 0 | 55 | 93 |

**Test.** The two in `tests/known/test_stalls.py`, which are expected to fail.
