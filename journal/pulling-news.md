# Hubs pull news

**The problem.** A box has more links the larger the network is, and it announced each revocation, list and map on all of them.
So one event cost each box work that grew with the network, at the same moment everywhere ([bug 901](bugs/901-revocation-floods-links.md)).

**The rule.** A heartbeat has the sender's list number and a checksum of its revocations. A hub that differs asks one neighbour at a time,
at most four times a second, and not while that neighbour is still answering. Phones, and hubs of another protocol, have no heartbeats and are still told.

These are packets a second for each box, in the worst half second. Each is one simulated run with no phones, and idling takes about 50.
The figures for 0.7.0 are the independent review's.

| Boxes | 256 | 512 | 1,024 |
| --- | ---: | ---: | ---: |
| Links each | 101 | 187 | 338 |
| A revocation, 0.7.0 | 349 | 797 | not played |
| A revocation, pulled | 96 | 107 | 99 |
| A list, 0.7.0 | 468 | 854 | not played |
| A list, pulled | 105 | 105 | 99 |

Every box had either within 0.75 s at each size. Among 2,048, which had some 550 links each and were opening more, a revocation took 102 and a list 120, and all had them within 1 s.
With 128 boxes on processors that heartbeats half fill, four revocations left none steady on 0.7.0, and all 128 now.

A later run counted messages and not packets, and added an edition that all boxes take at once. Each column is one network, in which every box stayed steady.

| Boxes | 256 | 512 | 1,024 | 2,048 |
| --- | ---: | ---: | ---: | ---: |
| Idle | 91 | 100 | 97 | 93 |
| A revocation | 91 | 99 | 97 | 93 |
| A list | 104 | 103 | 110 | 113 |
| An edition | 186 | 233 | 222 | 232 |
| Of those, the edition's own news | 137 | 137 | 143 | 143 |
| Seconds until every link knew of the edition | 2.0 | 3.3 | 4.0 | 4.5 |

The simulator hands each box the edition, so this leaves out notices and fetching.

**Options that lost, on paper.**

- *Ask whenever the checksums differ,* as the review's rough patch did. Two hubs can differ for good, as when only one has forgotten an expired series,
  and the whole series would cross four times a second. So a neighbour is asked again only once either checksum has changed. The digest also had to be sorted:
  its order was that in which the series had come.
- *One checksum for all news.* While phones are retired all the time, every neighbour differs, and a new list would spread only by chance. A list that takes 3 s ends spells.
- *Pull the map's name too.* Direct links have no heartbeats, and must learn that a peer's map has become foreign. So that is still told on every link, 64 links a second.

**Notices of editions** were already sent in turns, but each that came was weighed against all the others: 4.3 s for one round on 2,000 links, by the review.
A node now rests between passes for 10 ms for every 32 hubs in sight, and the same round takes 0.01 s. A phone has fewer, and never rests.
