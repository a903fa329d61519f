# Herding and hub meltdown: which remedy does the work

Superseded in part by [repair.md](repair.md): helpers are gone, and so are gathering and spreading. Leases,
merging and spill still stand.

## The problem

Everyone is routed to the same best node, so the best node is the first to be overloaded. There are
six remedies, and each had to show that the failure returns without it.

| Remedy | What it does |
| --- | --- |
| lease | A relay repeats an answer for a second. |
| merging | A keeper asks once for identical questions in flight. |
| gathering | It waits a little before asking a filling expert, so that more merge. It needs merging. |
| spreading | Near-equal experts take turns. |
| spill | Senders move to another keeper or expert as one fills. |
| helpers | An overloaded hub recruits phones as further keepers. |

`python -m bench.ablations herding`. Simulated at commit 05f7b57: 1,000 devices, city links, 20,000
questions a second, the mean of two seeds. In every variant a full node still says *busy*, so none
passed its capacity by more than 5%, and overload shows as missed questions.

## A crowd

| Taken out | `rush-hour`, 12 s | `stadium`, 30 s | Its worst 5 s | Its *busy* refusals |
| --- | ---: | ---: | ---: | ---: |
| nothing | 99.9% | 99.8% | 99.4% | 4,700 |
| gathering | 99.9% | 99.7% | 99.0% | 5,700 |
| spill | 99.9% | 93.8% | 85.3% | 78,000 |
| merging | 99.7% | 69.3% | 63.9% | 167,000 |
| leases | 99.0% | 94.1% | 82.0% | 9,400 |
| leases and gathering | 96.5% | 87.8% | 76.8% | 11,400 |
| leases and merging | 89.3% | 48.6% | 47.5% | 981,000 |

The `stadium` runs below 90% also broke the promise that a stable network's answers are near the
best, as did one `rush-hour` run with neither leases nor merging.

Leases were expected to matter most, but merging does. When a lease ends, every question that
arrives in the next round trip goes to the expert, and at 2,000 a second for each road that fills it
at once.

Gathering earns its place only with leases off. With them it mostly adds delay:

| Longest wait to gather | `rush-hour` p99 | `stadium` | `stadium`, no leases |
| --- | ---: | ---: | ---: |
| none | 176 ms | 99.7% | 87.8% |
| 100 ms | 187 ms | 99.7% | 96.2% |
| 200 ms, as in the other tables | 222 ms | 99.8% | 94.1% |

In `stadium`, a fifth of the good answers carry a needless label. Once the lone expert is dead its
runner-up is the best there is, but a keeper cannot tell death from a partition for two minutes.

## Five equal experts

`stadium-shared`, 20 s. The crowd's asks a second at each of the five most asked nodes, after the
first 3 s. An expert's capacity is 200.

| Variant | Good share | Seed 8101 | Seed 8102 |
| --- | ---: | --- | --- |
| as shipped | 100.0% | 5, 3, 3, 2, 2 | 4, 3, 2, 2, 2 |
| no leases | 99.9% | 93, 70, 69, 58, 55 | 91, 83, 67, 56, 42 |
| no leases, no spreading | 99.8% | 108, 80, 73, 66, 4 | 103, 103, 68, 3, 3 |
| no leases, no merging | 52.2% | 5,900 to 9,600 | 5,900 to 9,900 |

Spreading uses all five, but buys little good share: merging has already brought the load within
reach.

Load does not oscillate. Without leases, an expert's asks in each 200 ms have a variance of 0.9 to
1.8 times their mean, where independent arrivals would give 1. A crowd that swung as one between
five experts would give about 50. No 200 ms held more than 31 asks, against a capacity of 40.

## Weak hubs

`weak-hubs`, 30 s, with the whole load from the first second.

| Taken out | Good share, last 15 s | Whole run | Hubs at the end |
| --- | ---: | ---: | ---: |
| nothing | 99.6% | 91.4% | 67 |
| spill | 99.5% | 91.0% | 75 |
| helpers | 42.4% | 42.7% | 20 |
| both | 39.5% | 39.9% | 20 |

Helpers are the whole remedy, since spill needs somewhere to go. They are not quick: the good share
starts at 45% and passes 95% in the eighth second, because a hub recruits one at a time and waits to
see its effect.

# Weak hubs with three homes (0.4.0)

In `weak-hubs` the boxes can serve 9,000 queries a second, and 20,000 are asked. With three homes a
question costs 1.85 visits and not one, so the new overlay starts from half of 0.3.0's good share.

## In the simulator

`weak-hubs`, 10 s from a cold start, one run each. Each row includes those above it.

| Change | Good share |
| --- | ---: |
| Volunteers recruited as ordinary hubs | 31% |
| A full hub keeps room for questions under way, and hubs recruit by the rate of questions | 46% |
| Helpers narrow nobody's span, so that eight links cover the line | 53% |
| Questions are shared out by room, and not by delay | 59% |
| A keeper hands nothing to a fellow while room is scarce | 69%, and 98% from the eighth second |

## On real processes

That design collapsed on one machine: 5 to 11% good, with 145 to 262 hubs where the simulator had 50 to
80. A helper must link to every hub and be sent a fifth of all offers, and a thousand phones each dial
five more homes, all within two seconds. The machine filled. A helper is one of a thousand processes of
equal priority, so it starved and fell silent. The boxes took that for lost capacity, and recruited more.

One run each, seed 101, on a machine that had other work at a lower priority.

| Change, each with those above it | Hubs | Good share |
| --- | ---: | ---: |
| A phone keeps its agent while hubs are full. A starved node neither recruits nor asks for advice. | 191 | 15% |
| A silent recruit counts as capacity for 30 s, and nobody recruits while one is awaited | 88 | 9% |
| Capacity grows by at most 60% a round, phones spread their dials out, and a full hub serves its own zones before relaying (at 14,000 q/s) | 52 | 21% |
| A phone sends a swamped hub no retry, and nothing to relay. A starved phone declines a seat. | 40 | 28% |

Pacing has its price where each device does have its own processor: the simulator's first 10 s fell from
69 to 50%.

## Wrong guesses

- That the simulator would show the ranking. It has no processor limit, and every step that it rewarded
  made real processes worse.
- That the cause was the size of deliveries. Sending only changed zones did not help. It was their
  number, which followed the number of hubs.
- That judging a hub's load against its fellows' would stop phones moving in the first second. Dials
  were unchanged, at 1,250.
