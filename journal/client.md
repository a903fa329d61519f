# The client and its node

The figures here come from one-off experiments during the design, on a 32-core AMD EPYC that other
work shared, with `rush-hour` and city links. Current figures are in `docs/`.

## The problem

The app must get one reply inside its deadline even when its node is dead or paused, so the last
timer has to live in the app's process. The same client carries the lab's load, 40,000 questions a
second to 1,000 processes, so its cost and the node's decide what the machine can show.

## How questions travel

| Option | For | Against |
| --- | --- | --- |
| An HTTP request each | Needed anyway, for curl | A task, a parse and a busy connection for each question; the node cannot tell how long one has waited |
| A WebSocket | Standard | A task wakes for each message, and framing is in the way of sending once a turn |
| **An upgrade to length-prefixed MessagePack** | One port and one token; a read and a write for a whole batch; each question carries its send time | A format of our own, 80 lines |

Only the last was built and measured. A load generator spends about 100 µs on a question, its own
records included.

The guess was that system calls would dominate a phone's cost. They do not. `strace` shows three or
four for each wake-up, and `perf` puts 23% of the time in the kernel and 60% in the interpreter. A
wake-up costs about 200 µs, and a question takes nearly four of them, with no function standing out.
The likely cause is that a process that wakes 100 times a second, among 1,000 others, finds nothing in
the caches. So shaving code buys little, and waking less buys much: a phone that waits for the
processor handles several packets at once, and gets cheaper as the load grows. That works only if the
hubs do not wait in the same queue, which is why the lab runs phones at a lower priority.

## Shedding load

With 1,000 nodes confined to 4 cores, the cluster holds about 4,000 questions a second. A surge
offers 11,000 to 12,000 for 10 s. Each row is one run.

| Who sheds, and on what sign | Good answers a second in the surge | Afterwards |
| --- | --- | --- |
| The node refuses questions that have waited half their time (96 nodes on one core) | under 70 | No recovery in 7 s |
| The client too, after slow replies | under 100 by the fourth second | No recovery in 7 s |
| The client, in proportion to the lag that the node reports; a starved node suspects nobody | 2,200 | Normal in 3 s |
| The same, and a starved node dials no shortcuts | 3,100, swinging from 1,400 to 4,400 | Normal in 3 s |
| **The same with paced dials, and a report fades instead of ending** | 4,400, and 3,300 in the worst second | Normal in 3 s |

Refusing in the node fails because the wake-up is the cost. Shedding after slow replies fails because
it comes too late: by then starved nodes suspect their hubs, probe them and redial, and that upkeep
alone fills the cores, with under 800 questions a second still let in. Lag is the earliest sign, and
the node knows it exactly, from the kernel's stamp on a packet and the client's stamp on a question.

Slow replies still count, for hubs that starve before their phones do, but only while the node
reports some lag. Otherwise a dead hub would make a client refuse questions bound for live ones.

## Shedding load, again

That rule used the node's mean lag. A starved phone wakes four times a second, so the mean took most
of a second to rise, and seconds to fall. These runs had the new router on 4 cores, with a surge from
2,000 to 12,000 for 6 s. Other work shared the machine, so that 2,000 was at times all it could carry.

| Rule | Good answers in each second of the surge |
| --- | --- |
| 0.3.0's | 154, 84, 105, 198, 217, 139 |
| A share, steered by the mean lag and its integral (`b6bc01a`) | 1,569, 993, 2,196, 3,057, 3,752, 4,424; and 3 s to recover |
| Send nothing for four times the latest wait's excess (`9af32be`) | 1,482, 1,922, 1,030, 892, 565, 426 |
| Cut the rate at a second long wait, and let it grow as TCP does (`45ac8b8`) | 1,092, 1,138, 2,172, 2,769, 1,873, 2,585; and 1 s to recover |
| **The same, but only once replies are slow too** | 508, 238, 893, 2,398, 1,626, 1,126, with no core idle, so not comparable |

The system has two states. Once experts wait, their keepers resend and ask runners-up, so it carries
far less than it can. Holding back briefly leaves it in that state, and only a deep cut gets it out.
A limit in questions a second, and not a share, stops mattering as soon as the surge ends.

The fourth rule failed elsewhere. When load starts, leases are cold and phones wait for a moment. At
20,000 a second on 32 cores it refused 9,478 questions where 185 timed out. The good share matters
more than an even surge, so a cut now needs a slow reply as well. In the last row a wait of 150 ms
was enough too, which would have let one stall of a node refuse a burst of questions.

No rule saves the first second. Nothing tells a client of the surge until its node has waited, and by
then the cluster holds most of a second's work.

*Superseded in part:* a cut now needs a quarter of the replies to be slow, and goes by
[one signal of pressure](lag.md).

A client's stamps no longer count toward the node's own lag. One frame with a false stamp could
otherwise make the node shed every other client's questions.

## Trips

A leg's hour depends on the answers before it, and asking in turn would take a round trip a leg. So
all legs go out at once, each for the hour that free-flow speed would reach and for the hour that 2.5
times as long would. A second round is needed only outside that range.

A trip waits for its slowest leg, so the p99 of 60 legs is about the p99.98 of one. With a 400 ms
deadline at 20,000 questions a second, that p99 was 372 ms, and 2 trips in 400 came back too late for
the client's timer. Hence a default of 350 ms, and a wider margin between the node's timer and the
client's. A leg that is cut short is filled and counted like any other refusal.

The interval treats the sum as log-normal, with one correlation between any two legs. It was chosen
on seeds 1 to 3 and the Aarhus data, and `docs/api.md` reports other seeds.

| Correlation | 60 generated legs, clear | 10 Aarhus legs |
| --- | --- | --- |
| 0: independent | 30 to 33% | 69% |
| 0.1 | 65 to 68% | 79% |
| **0.2** | 79 to 82% | 84% |
| 0.3 | 87 to 88% | 88% |
| 1: add the legs' bounds | 98 to 99% | 95% |

## A signal's error was lost while the loop was woken

The test of an interrupted blocking call hung once on a busy machine. asyncio wakes a loop by writing to a socket, and ignores any `OSError` from
that. But a signal's handler may run just then, and `TimeoutError` and `InterruptedError` are both kinds of `OSError`. On one core, 64 of 300 such
errors were lost, all in that function, and none of 300 of another class. Raising another class in the test would have hidden it, but apps do raise
`TimeoutError` on an alarm. So the client's loop ignores only errors that have the system's number, and none of 300 is lost.

## The throttle and the listener's limits in 0.7.0

With a node on another machine, the client measures the round trip and leaves time for it, up to half
of what is left of the deadline.

While its node is short of processor time and over a quarter of its replies are slow, the client refuses
some questions unsent, as `busy`. Once 256 have gone to a node that has let a deadline pass in silence, it
refuses the next unsent, as `unavailable`.

Only `GET` takes a query string. A field that is unknown is refused, and so is one that is repeated in a
call that changes something. A call whose caller has hung up before the node begins it is not carried out,
so it cannot undo a later one. A caller that only closes its sending side, as `nc -N` does, gets its reply, except over TLS.

A body, unzipped, has at most 32 MiB for observations, 16 MiB for a ride, 1 MiB for `erase`, 128 KiB for a trip and 64 KiB otherwise. A
connection is closed after 10 s with no token, or 75 s with no call. A listener holds 8,192 (2,048 with
TLS), or a third of the limit on open files, and then drops the least used. The Python client asks over
`GET /v1/stream`, which stays open while it is idle.
