# The main job and its target

## The problem

Tramline asks 20,000 questions a second, and gives each 400 ms. The knowledge lies on phones, which
must keep their observations, and there may be no central index. So the job is to find, among all
devices, one whose confidence is near the best, within about four mobile round trips.

## Which number to chase

| Measure | Why not, or why |
| --- | --- |
| Share of questions answered | Any device that knows the road satisfies it. In `rush-hour` such a device is near the best only 11% of the time. |
| Share of *answers* near the best | Refusing the hard questions raises it. It is kept as the quality promise, and not as the goal. |
| Error against real trips | Mostly the trips' own noise: 20.9% routed and 22.1% from a random knowing device. It can hardly tell a good router from a poor one. |
| **Good share**: in time and within 10% of the best, over answerable questions | Refusals, late replies and poor answers all count against it, and questions that nobody could answer do not. |

Good share has two blind spots. Leases make a few hot contexts carry it, so it is also reported with
each context weighted equally. An average hides an outage, so the worst 5 s is reported too.

## The target

99.5% at 20,000 questions a second and 99% at twice that, on 1,000 processes with city links. A
throw-away event model, with ideal gossip and no processor limit, had reached 99.98% at 20,000, and
98.7% in rain with churn. So the protocol was not expected to be the limit. The processor was: bare
forwarding had taken 11 cores at 20,000 in a throw-away test, nearly all of it in waking processes.

That shaped the design from the start: no acknowledgements on the query path, no timer that fires in
the usual case, and a direct link from asker to keeper wherever hubs are few.

## Wrong guesses

- That the first runs would fail on routing. The first simulated run scored 100.00%, and the first
  real one 98.8%. The trouble was all in the machine: see [the processor](processor.md).
- That a wake-up would cost about the 95 µs of the throw-away test. With a real node's code behind
  it and cold caches, it costs 150 to 250 µs.
