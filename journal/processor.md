# Fitting 40,000 questions a second into 32 cores

## The problem

In the simulator, which has no processor limit, routing met nearly every target at once. On 1,000
real processes the same code collapsed at 10,000 questions a second, on a quiet machine: 4.6% good,
with 28.8 cores busy. Profiles were flat. A phone process that wakes has cold caches, so each wake-up
costs 150 to 250 µs, where the same work costs about 25 µs in a warm loop. A question wakes a phone
2.6 times. So the thing to count is wake-ups, and upkeep wakes phones just as questions do.

## What was tried

Each row is one run, or one pair of runs, on a machine that had other work on 7 to 13 cores.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Link to all hubs before settling, in place of dialling when load begins (250 processes, 8 cores, 5,000 q/s) | 94.3% | 99.9% | yes |
| The lab runs phones at a lower priority than fog boxes (20,000 q/s) | 15 to 30% | 99.9% | yes, for rivals too |
| Pin phones to cores, or schedule them as batch work | | no gain | no |
| A starved node probes but does not accuse, and ticks less (4 cores, three times the load) | about 50 good a second, for good | 4,430, and normal 3 s after | yes |
| Retries share wake-ups, idle ticks are skipped, and a partition's volunteers retire before phones hear of them (`blackout`, 10,000 q/s) | 87.5% | 95.8% | yes |
| A node that is woken often naps between turns (40,000 q/s) | 83.4% | 98.3% | yes |
| Inline the hot path's small functions | | 3% less routing time | no |
| Compile the hot modules | not built: the profile has no hot spot, so it would be most of the node | | no |

The nap is interrupt moderation. A phone with 120 inputs a second that naps for 20 ms handles about
three in each turn. A starved machine batches like this by itself, but only once its run queue is
long, and then the unlucky wait past the deadline. The nap gets the same saving with a bounded wait.
A phone takes it only when its input has had to wait for a processor, so a real phone never does. It
also cut the fog boxes from 5.6 cores to 3.8, as they no longer wake for each packet.

## Tuning the nap

Six settings, one 12 s run each at 40,000 q/s, on an idle machine with slower cores:

| Phone's nap, least and most | Hub's nap | Good share | Helpers recruited |
| --- | --- | --- | --- |
| 20, 20 ms | 2 ms | 95.8% | 3 |
| 20, 40 ms | 2 ms | 95.6% | 4 |
| 35, 35 ms | 5 ms | 93.7% | 4 |
| 20, 40 ms | 5 ms | 96.5% | 4 |
| 20, 30 ms | 8 ms | 96.6% | 3 |
| 30, 55 ms | 5 ms | 98.8% | 1 |

The good share followed the number of helpers more than the nap. Each helper costs every phone a
handshake and its offers, which is the last thing that a full machine needs. So a hub now recruits at
95% of its capacity and not 80%. The naps are 20 to 50 ms and 4 ms, and start at 3 ms of lag. From
1 ms they were taken at 20,000 q/s too, where they only added to the wait.

The nap also broke a promise. Over plain HTTP no client timer stands behind the node's, and 11 of
1,430 replies came late, against none without naps. Replays could not see it, as they use the client.
So a node takes no long naps while it is asked over HTTP: see [replying in time](deadline.md).

## Wrong guesses

- That the collapse was the query path being slow. It was 12,700 handshakes at the onset of load,
  and then false suspicions, each of which woke a thousand phones.
- That a hub's death is cheap for phones. Each kept probing twelve dead hubs on twelve timers, ticked
  five times a second while it did, and then redialled them all. That cost more than the questions.
- That the nap was free for a hub. It napped after full batches too, and fell behind while half idle.
- That a paused phone would find its way back by itself. In `stadium` the expert waited five seconds
  for links to die that its hubs had already ended, and the good share was 97.1%. A node whose tick
  comes late now redials its silent hubs at once: 99.4%.

## What is left

An expert with a small capacity can be asked about more *distinct* contexts a second than it may
answer. In one world at 40,000 q/s, a phone with a capacity of 40 was the best for 80 a second, and
alone cost 0.55% of the good share. No lease or merge helps there. Refusing the unpopular contexts
first is all that routing can do.
