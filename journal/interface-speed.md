# Every interface beside 0.5.0

**The problem.** 0.6.0 was slower than 0.5.0, and nothing had compared them. No interface was to be slower again. `observe` still is.

## Figures

`python -m bench.interfaces --beside V050 V060` at d4f6725a, on an idle 32-core AMD EPYC virtual machine whose C roofline was 106,000 a second.
Cells are median waits: of three rounds, but of one for `observe` and the hub. Ranges were not kept.

| Measure | 0.5.0 | 0.6.0 | 0.7.0 |
| --- | ---: | ---: | ---: |
| `Client`: one question, 20, 500 | 2.52, 2.66, 28.7 ms | 2.58, 2.86, 34.5 ms | 2.61, 2.51, 16.8 ms |
| `embed`: the same | 1.20, 1.52, 28.4 ms | 1.21, 1.80, 35.3 ms | 1.21, 1.57, 18.9 ms |
| A route of 20: `Client`, `embed` | 4.27, 3.66 ms | 6.15, 4.51 ms | 4.93, 3.02 ms |
| A route of 500 by `Client`, and its legs answered | 327 ms, 0% | 93 ms, 16% | 71 ms, 100% |
| The same by `embed` | 141 ms, 84% | 95 ms, 7% | 69 ms, 99.6% |
| `BlockingClient.ask` | 2.37 ms | 1.16 ms | 2.51 ms |
| `GET /v1/ask` | 2.28 ms | 3.38 ms | 2.21 ms |
| `hivewise ask` | 745 ms | 749 ms | 366 ms |
| `embed`, from a cold start to an answer | 1.29 s | 1.81 s | 0.67 s |
| `observe` of one row: a new store, after 100,000 | 3.7, 10.3 ms | 6.4, 15.9 ms | 6.5, 12.8 ms |
| `observe` of 100,000: in journeys, scattered | 4.2, 5.9 s | 7.4, 10.0 s | 7.2, 7.2 s |
| A hub's highest rate with 99% right, in steps of 5,000 | 10,000 | 5,000 | 15,000 |

Valkey gave 57,000 on the hub's core, and NATS 29,000. A leg of a route costs the hub 10 µs, and of 100,000 a second 75% were right in time.
`ask_many` asks once for equal questions, which on this uneven traffic is its whole gain: before that it was slower than 0.5.0.

## What was tried for `observe`

- **Ends are kept up to date in place.** Each call made a union of every hour's ends, and then reviewed every road since the rule for
  withholding was a new function. In one process on a busy machine, a row after 100,000 fell from 14.8 to 7.3 ms of processor time.
  4,028 random steps gave the same ends, hours and shifts as before.
- **A dozen small savings in an import** (dates, exits, rows read back, columns) gained little. Its profile is flat: identity by source,
  exits and journeys each add a few calls a row, and no function has over 3%. Collection is 5%.
- **One row syncs more often than in 0.5.0,** for the journal and its spare. That guards acknowledged observations, so it stays.
- **Compiling the store was not tried.** A compiled loop keeps Python's lock, so an import would hold up questions. Compiled code also
  raises on a damaged row's wrong types, which the store must survive.

## The hub

Its profile is flat too: CPython 42% (dictionary look-ups 7%), the kernel 28%, compiled routing 15%, messages 7% and the cipher 3%.
A hit still goes through the link, the visit and the encoder as any question does. No native front was built.
