# Keepers in different sectors

## The problem

Boxes fail together, by district or power feed. Seats are spread evenly round the ring in the order of enrolment, which says nothing of where boxes stand.
So some zones had all their keepers in one district.

## Options

| Option | Result |
| --- | --- |
| The authority picks a seat whose neighbours are of other sectors | Not built. It does nothing for boxes that are already listed, unless they change seats, and that would replace all of a zone's keepers at once. |
| The nearest hubs, with a quota for each sector (`e83d0151`) | Every keeper is in another sector. But a box with no neighbour of its own sector keeps a long stretch: up to 13% of the zones among 200 boxes, where the cap is 10%, and 48% among 20. |
| The nearest of each sector, among only the nearest twice as many hubs | Chosen. No box keeps much over two fair shares. Six sectors that are enrolled in a random order give six keepers five of them on average. |

## `blackout-60`

Simulated, with 60 boxes, 140 phones, 900 segments and 40 questions a second, on seeds 1 to 5. No run broke a promise.

| Needless labels, % | 1 | 2 | 3 | 4 | 5 | Median | Worst |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| No sectors | 49 | 41 | 47 | 38 | 56 | 47 | 56 |
| Six sectors | 47 | 31 | 28 | 44 | 49 | 44 | 49 |

**The aim of 15% is missed.** The scenario's full size of 20,000 devices was not run. Two runs were traced by their paths:

- About a third of the phones are cut off while they ask. The promise holds each to what it may have stood beside, so all their answers are labelled for two minutes. On seed 2 that was most of the labels.
- A box that was down, paused or cut off labels for 130 s, since the promise holds it to its side "even one then down". That leaves 16 boxes of 60 on seed 2.
  On seed 1, with 240 phones, it left 7, and two thirds of the late questions had no such keeper. No placement helps then.

Wrong guess: that sectors would bring this to about 8%. That figure was for a rule that ignores where askers and relays have been.

Not tried: forgiving a hub's pause of under 7 s, as 0.6.0 did, which would leave up to eight more boxes able to vouch here. It needs 0.6.0's accounting of faults that pile up.
