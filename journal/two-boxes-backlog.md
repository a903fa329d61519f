# A thousand phones' first deposits at two boxes

## The problem

On 1,000 real processes `two-fog` had a good share of 90.3%, against 99.9% on 0.6.0. In a second run 643 phones had not settled after 51 s.
The simulator shows the same. About 12,800 records must cross the one link between the boxes, which allowed three chunks in flight.
That window is meant for a box with many neighbours. Over half of the records that did cross were fetched by merging, and were then stored as well.

## What was tried

Simulated, 1,000 devices, one run each.

| While a keeper is owed more than a batch | Receipts a second | All have come after |
| --- | ---: | ---: |
| As before | about 90 | over 127 s, with 594 devices unsettled |
| No fetches are answered, and the window is 24 chunks | about 480 | about 60 s |
| The same with 15 chunks (chosen) | about 550 | about 30 s |

The window is shared among a hub's neighbours, so from five boxes on it stays at three. A receiver keeps only 16 chunks out of order, which may be why 24 did worse.
The two parts were timed only together, but the story `first_deposits_of_a_crowd` fails without either.

**Wrong guess:** that the phones' resends, each 9 s with a new number, were the cause. A record keeps its place in the queue when it is replaced, and the boxes were under 25% busy.

## What remains

Where boxes lack processor time, those resends do matter. 20 boxes on 4 cores, given 125 new phones a second, still had 3,097 unsettled 90 s after the last came.
Building a batch then took time in proportion to the whole backlog. That is mended, but the resends of a first deposit still do not back off.
