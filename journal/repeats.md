# One cache of replies, at keepers and at entries

## The problem

A hot road fills its few keepers. Hubs could borrow [copies](copies.md), but only from 20 questions a second, which no entry of a large city sees.
A keeper also had two caches, of verdicts and of [ready replies](ready-replies.md), and a hub had [two paths](one-path.md), for questions and for routes.

## The design

`routing/hub/answer/cache.py` keeps replies as bytes, and [Overload](../docs/overload.md#repeats) has the rules. These points were not obvious:

- **A repeat goes out in the entry's name,** and `repeated_from` names its keeper. An asker lets only the keeper that gave an answer say that it has fallen.
  With the entry's name alone, a second keeper's word would pass for the first's. With the keeper's alone, a repeat could undo a later answer.
  Phones of 0.8.0 ignore the field, so they are given no repeats.
- **The entry judges witnesses by its own past.** The keeper vouched only if the entry had been with it. This is argued, and `spec/` checks only the two time limits.
- **An entry that started in the last 190 s repeats nothing labelled.** Only a hub that has run since an erase may still show what it erased.
- **When a keeper's reply names another device than the repeat did,** the entry drops that device's other repeats in the zone. Without that, an erase took the full 3 s while keepers were full.
- **The lab joins a repeat to its keeper's record of the pool** after the run. Sending pools, as copies do, would have swollen every measured reply.

### One path

Each leg that is not cached becomes a `Query`, and a single question is a request with one leg. Legs that go straight to one keeper still share a ping and a packet.
The entry now reads each leg's reply, which it must do to cache it, and deflates the replies itself. That makes a leg dearer if it is passed on.

| Python calls at all boxes, for each leg of 160 | Before | After |
| --- | ---: | ---: |
| Judged anew | 265 | 249 |
| Cached at its keeper | 72 | 103 |
| Repeated by the entry | | 28 |
| The same legs as single questions, cached at their keepers | 313 | 336 |

Those are of 12 simulated boxes, less their idle calls. A single question that is repeated takes its hub 57 calls at an entry, and 74 at a keeper, without the cipher.
We hoped to delete 400 lines, and deleted none on balance: the entry's rules took what borrowing and the second path gave back.

## Figures

Simulated, with 400 devices on city links, before next hops were chosen by one value. Each figure is one seed's, and the first of each cell are the same seed.

| World | Good before | Good after | Labelled after |
| --- | --- | --- | --- |
| 12 of 20 busy boxes die | 98.9% | 99.2, 98.9, 98.3, 98.9, 99.1% | 3.7, 1.3, 5.6, 3.0, 1.5% |
| One road draws half, 60 boxes, no volunteers | 77.0% | 86.4% | 0.4% |
| Weak hubs | 87.1% | 88.1% | 0.3% |
| Stadium | Not run | 100% | 0.2% |

**The hot road misses its bar of 95%.** In the run that was traced (81%), 2 of 2,307 refusals as `busy` came from beyond the entry. The rest were full entries and the phones that they paced.
So what is left lies in which entries phones use: with next hops chosen by one value, the same seed as in the table is 92.8% good. When busy boxes die, repeats serve only 7 to 9% of the questions, and gain little.

A zone that is hot over many contexts is where borrowing was better. With 48 contexts at 350 questions a second, on two seeds, 97.3 and 90.7% were vouched for, and now 94.3 and 89.7% are.
With labelled answers it is 96.1 and 95.6%.
With learned next hops and today's advice, those seeds give 98.1 and 96.4%. Of 14 seeds, 8 are at 91.6 to 94.7% ([bug 1083](bugs/1083-stories-that-fail-on-some-seeds.md)), and at 275 a second all are over 95%.
In the runs that were traced, the keepers hand their askers to entries, and those that get a third fill up. Weighing each box's room by its fourth power did no better: 93.8% against 94.4% on 12 seeds.

### One hub

`python -m bench.hub --flat-out --seconds 2 --crowds 1`, on two cores of an overloaded machine. The one sender was the limit, so only the processor time means much.

| µs for each right answer | Cold | Warm | NATS | C |
| --- | ---: | ---: | ---: | ---: |
| Before, one run | 33.0 | | 46.1 | 5.5 |
| After, two runs | 30.9, 26.3 | 25.0, 22.8 | 40.0, 44.7 | 8.0, 7.7 |

So a warm hub takes 0.5 to 0.6 of NATS's time, and three times C's. It has not been timed on a quiet machine.

### What is left to gain

These come from counting calls and reading, and not from a profile.

- A repeat still makes a `Visit`, a `TakenQuestion` and three small containers, and a keeper checks its table's age and judges the label for each question.
- An entry ranks all of a zone's keepers for each question that it passes on. That is the largest part of a forwarded question's calls.
- One deposit ends all of its zone's replies, and there are no verdicts left to soften that. They could end by row.
- A reply that is sent twice, or with a gap, is decoded and encoded again.

## What failed

- **Labelled repeats from a load of 78%** labelled answers that keepers had room to vouch for, and failed the hot zone's story at 275 questions a second. They now begin at 95%.
- **One free zone of repeats** broke the cap on what a device holds, in schedule 20069, where the city has 24 contexts. The cap leaves only one zone aside, and the hub's own had taken that place.
  No hub knows the city's total, so the sixteenth is a margin and no proof. With 20 boxes, the fullest held 45 to 50%, its largest zone included.
- **Ranking the keepers for every old repeat** took a passed leg from 103 calls to 193.
