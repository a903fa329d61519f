# How the simulator uses many processors, and what judges a fault schedule

## The problem

A city of 100,000 devices has to join through the protocol and then be asked 20,000 questions a
second, in Python. With a router that only echoes, the simulator and its records cost about 20 µs a
question. With the shipped router, a profile of 1,000 devices put the simulator's own files at 13%
of the time. So tuning the event loop could never buy more than that, and joining alone cost 35 ms of
processor time a phone: about an hour for the city on one core.

## Options

| Option | Gain | Cost |
| --- | --- | --- |
| A faster event loop | at most 13% | none, but not enough |
| Hand nodes their links and tables | no join at all | the join is one of the things under test |
| Optimistic shards with roll-back | no waiting | every router would have to be copied |
| **Shards in lock-step** | up to the number of cores | 250 swaps for each virtual second |

City links never take under 4 ms, which is how far a shard may safely run ahead. Three rules make the
result independent of the number of shards: each packet's fate is drawn from its sender's generator,
packets due together are ordered by their contents, and every shard applies every partition.

With the echo router at 20,000 questions a second, a virtual second took 0.43 s on one process and
0.16 s on six. A swap costs about 40 µs, so a dozen devices run ten times *slower* on two processes,
and one process is the default.

Later, with routing compiled and [a processor](simulated-processor.md) for each device, the simulator's
own files were about half of a profile of 110 boxes, and the largest function of theirs a tenth. Compiling
seven of them took a schedule of 40 boxes from 14.7 and 15.5 s to 13.8 and 10.2 s, on a machine with other
work. They stay as source, so that a test can patch them.

## The oracle

Fault schedules are judged by the same checker as real runs, not by assertions of their own. A second
definition of "missing label" would have drifted from the first. The price is that one-way cuts, loss
bursts and address changes have to be told to the checker as partitions.

## What failed

- The checker alone was too kind. The promises allow any number of refusals, and the worst early bug,
  a round-trip estimate that one pause spoiled for good, broke none of them. Schedules now also need
  a 97% good share once all is calm.
- At first every start had to be ready in 5 s. A wiped device with no seed in reach cannot honestly
  say so, and those starts are now exempt.
- Larger cities, heavier load and three times the faults were expected to find more. They found
  nothing that the small schedules had not: each missing label came from a city of under 25 devices.
