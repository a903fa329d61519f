# Pacing a device's records

## The problem

A device sent whatever was due, in a fixed order, and sent it again after 9 s under a new number. One van flooded its own link, an erase
waited behind an import, and a crowd kept slow boxes slow: a receipt needs all keepers to have one number, and each repeat began that anew.

## What was tried

Six simulated boxes at 2% of a core meet phones that each publish 200 contexts at once. Each cell is one run of one seed: the
seconds until all have their receipts, and the sends for each record. The keepers' code changed between the second row and the third.

| Design | 25 phones | 50 | 100 |
| --- | ---: | ---: | ---: |
| 0.7.0 | 20 s, 1.6 | 274 s, 18 | |
| Every repeat backs off, to 55 s | 22 s, 1.7 | 72 s, 2.8 | |
| The same, but 32 kB of repeats stay prompt while the hubs are calm | 30 s, 1.6 | 268 s, 12.9 | none in 300 s |
| And a slow entry ignores a mere repeat | | 194 s, 9.3 | |
| And strained hubs' coming and going restarts no back-off | | 100 s, 4.4 | 27 in 300 s |
| And an unanswered repeat to strained hubs narrows the window to 1 kB | 48 s, 1.3 | 66 s, 2.0 | 136 s, 2.9 |
| **The same, without the entry's part (chosen)** | 22 s, 1.3 | 58 s, 1.9 | 126 s, 2.9 |

Backing off alone broke the promise that a receipt is due in 10 s. Several stories lose records between hubs for half a minute, with
nothing in any view to show when that ends. So a small device goes on repeating every 9 s unless its hubs say that they are strained.

The narrow window is what ends the livelock. A repeat then goes only when an earlier one has been answered, so the crowd offers what the boxes can take.

**Wrong guess:** that the entry's starting over was the waste to remove. It was committed, and deleted again.

## The order

What takes a context back goes first, then what replaces answers, then what adds them, and then renewals. Within a rank the latest
change goes first, since erasing some of a road's trips only replaces its answer, as an import does. Each rank has a wider window than the next.

## No turn grows with the zones

The pacer is two heaps. Filing contexts, reviewing zones and bringing them forward are done 2,000 at a time. A long backlog is named to
the entry once, and not in each batch. One thing still grows with a device's zones: the check-in that lists them, and its hub's look at each while a box is missing.

## A phone's dials

With half of 32 boxes starved, a live phone reached 2.6 dials a second, over its ceiling of 2. On five seeds 0.7.0 had 1.0 to 2.0, so there was
no margin. A phone that has dialled four times in 5 s now makes do with the homes that it has. Eight seeds then gave 1.2 to 2.0, so the margin is still thin.
