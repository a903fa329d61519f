# Getting a change through heavy loss

**The problem.** Half of the schedules with a late receipt had a burst in which devices lose 60% of their packets each way ([bug 967](bugs/967-late-receipts.md)).
Between two such devices one packet in six arrives, and one round trip in 40 succeeds. A receipt needs several round trips in turn, and heartbeats from two thirds of the boxes.
Earlier mends each pressed one kind of message: a phone's stream, a giver's batches, a greeting. Every other kind went on backing off, so each mend uncovered the next.

**The rule.** It is in `links/loss.py`, beneath all messages. A node counts the gaps in its peers' packet numbers, over all its links. While about a third or more are missing, and it holds a change with no receipt,
it sends six copies of each packet under one number, and asks its peers to do the same. The session already drops a repeated number, so no message comes twice.

Copies make congestion worse, so four things bound them. A node that is behind sends none, and neither does a link with over four packets to deliver.
The gap after a silence of 2.5 s is an outage, and does not count. And a node spends at most 300 a second.

**The measure.** In the simulator, a lossy phone, a sound phone and a box each publish a change, 0 to 4 s after the loss begins. Each cell has the receipts that were late, of so many draws.

| Boxes; lossy ones | Draws | Lossy phone, before and after | Sound phone | Box | Packets a second from each device |
| --- | ---: | --- | --- | --- | --- |
| 5; none | 40 | 0, 0 | 0, 0 | 0, 0 | 7, 7 |
| 5; 3 | 40 | 2, 0 | 0, 0 | 0, 0 | 20, 27 |
| 5; all | 40 | 37, 6 | 13, 0 | 19, 0 | 39, 48 |
| 21; 8 | 20 | 0, 0 | 0, 0 | 0, 0 | 51, 63 |
| 21; 19 | 20 | 12, 0 | 6, 0 | 14, 0 | 74, 104 |
| 60; 24 | 10 | 0, 0 | 0, 0 | 5, 0 | 48, 53 |
| 60; 51 | 10 | 8, 2 | 6, 0 | 9, 0 | 65, 82 |

That is 131 late receipts before, and 8 after. The simulator loses each packet by itself. Real loss comes in bursts, which take copies that leave together, so expect less there. No real link was measured.

**What is left** is a lossy phone that hears nothing at all for some seconds. It then has no gaps to count, and its handshake has no link to copy it. On 100 draws of the third row:

| Trial | Late | Kept? |
| --- | ---: | --- |
| Three copies of each handshake packet that a phone presses | 9 | No. That is within the noise of 6 in 40. |
| Presume heavy loss whenever a phone presses a hub | 6 | No. Among slow or starved boxes a phone then sends 187 packets a second, where its ceiling is 75. |
| Both | 2 | No, for the same reason |

The history has both, under "Try presuming heavy loss whenever a phone presses a hub". Taking out the older mends, now that copies exist, was not tried.
