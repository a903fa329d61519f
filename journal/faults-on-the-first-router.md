# Faults, on the first router

These figures stood in the manual up to 0.6.0. They were measured on 0.5.0, whose router asked every expert live, and gave each question one try.

## Coming back

A [simulated](../docs/lab.md) city of 16 boxes and 1,000 phones, with its processors slowed until
the boxes are 20% or 50% busy before the trouble. Each cell is one run. All were over 99% good afterwards,
but for 97.8% where half of the half-busy boxes were lost. No promise broke.

| Trouble | 20% busy: good meanwhile | Back in | 50% busy: good meanwhile | Back in |
| --- | ---: | ---: | ---: | ---: |
| No phone reaches a box for 15 s | 2% | 4 s | 0.6% | 19 s |
| A quarter of the boxes freeze for 2 s | 79% | 1 s | 54% | 10 s |
| The same for 15 s | 91% | 0 s | 52% | 18 s |
| All freeze for 2 s | 30% | 2 s | 0.5% | 11 s |
| All freeze for 15 s | 2% | 7 s | 0.6% | 33 s |
| Half are lost | 55% | 8 s | 13% | 38 s |
| Every device restarts | 49% | 4 s | 0% | 25 s |
| Half of the phones join at once, which makes the boxes that busy | 87% | 4 s | 69% | 28 s |
| Ten times the capacity for 10 s | 0.7% | 4 s | 0.1% | 29 s |

On real sockets, with 2,000 phones and 16 boxes packed onto two cores, an outage or a freeze of 15 s left
the network 99.9% good or better from 30 s later, in nine runs of nine. It was back over 95% within 20 s.

A hub whose input waits 80 ms takes no new caller, and at 160 ms none at all. It then labels its answers.
An idle phone that has lost all its homes is out of reach for up to 33 s. An expert has at least three, so the loss of
half the boxes does that to one expert in eight.

## Full hubs

In `weak-hubs` the boxes can serve under half of 20,000 questions a second, and
deputies carry the rest.
A phone that was idle in the last 130 s labels all that it serves as a deputy.

## Random schedules

None of 5,008 simulated schedules broke a promise. Two were slow: one was 92% good at its end, where 97% is asked,
and in one a start took over 5 s. Both had wiped nearly every box at once. The same seeds were played while the last faults
were being mended, so a fresh sweep may well find more: [earlier builds](restarts.md) broke a promise in 7 of 18,718.

The schedules count [a few known issues](bugs/84-loosened-checks.md) under their own names, and do not fail on them. Among them:

- A new or wiped device is not ready while it reaches no seed, or only one that was wiped with every box near it.
- A phone cannot use a box that was added, or changed address, since it last reached any other. Its answers
  are then poorer, and if it is the expert, another's poor answer may go unlabelled.

## Every fault, on ten machines

[An audit](audit.md) checks the promises with a scorer that shares no code with the lab's. It plays
1,000 processes on ten 8-core machines for 430 s, at 20,000 questions and 2,000 trips a second. Among its faults are
power cuts, empty and restored disks, freezes, busy starts, every kind of cut, boxes added and retired, and a new map.

| One run each | 20 boxes | 120 boxes |
| --- | ---: | ---: |
| Late or missing replies, loops, lost trips, in 8.4 million questions | 0 | 0 |
| Missing labels, in about a million unlabelled answers | 0 | 0 |
| Good share | 96.7% | 95.0% |
| Between faults | 99.5% | 99.9% |
| In the worst 5 s | 7% | 6% |
| Good answers with a needless label | 86% | 87% |
| Starts that took over 5 s | 1 of 686 | 41 of 704 |

The worst seconds come when all nodes load the new map at once, a hundred on each busy machine.
A tenth of the boxes that restart without [the 10 s pause](../docs/restarts.md) put a label on every answer for over two
minutes. No box was retired in the run with 20.
