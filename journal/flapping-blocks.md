# Changes must get wherever heartbeats do

## The problem

Five of CI's 1,600 schedules failed while blocks came and went between boxes, and so did one of 150 chosen for such blocks.
Hubs took each other to be in contact, or could have been, and yet records did not cross.

| Seeds | Breach | Cause | What was built |
| --- | --- | --- | --- |
| 20009, 20049 | Late receipts | Among 120 boxes each link has a heartbeat every 2.5 s, so a blocked one is doubted only after 4 s. Every repeat of a `Store` took such a link. | A repeat follows the way by which word of the keeper came, and the reply retraces it. Not while the direct link is heard, or the hub is strained. |
| 20357, 21064 | A missing label | A box was cut off from the others, but for gaps of 0.3 and 0.6 s. A heartbeat crossed in each, so askers stopped looking for a second side. The box's new offer was waiting out a back-off. | A hub without two thirds sends what is owed over the first link that it hears again, ahead of its heartbeat. |
| 20669 | Late receipts | Two boxes had one way out, to a box that was no neighbour. Three silent bridges from an earlier cut left no room for another. Each answer from a box in their own group also put off the search by 3 s. | Only bridges that are heard count. The first round of pings after a cut is never put off by answers. |
| 23143 | Superseded answers | A phone had its receipt while a keeper was absent. That keeper came back for 0.3 s, and the phone stopped looking for it. | Once a hub has been missed, the phone keeps watch for the whole grace. |

Each has a story in `tests/deposits/test_blocks.py` that fails without it. The schedules were played only with the first three rows together.

**What failed:** sending what is owed whenever a doubted link is heard. With 0.6 s of delay on every box, links are doubted all the time, and the busiest box
sent 156 packets a second against 119. Now the link must have had no heartbeat for 2 s, which gives 114.

## Other ways to mend the label

They were argued, and not built.

| Option | Why not |
| --- | --- |
| Tell absent keepers too that they are owed a record | After any cut of 6 s, one box would make its keepers label for 130 s. |
| A keeper labels once a hub has come and gone | One flapping box would label the whole city. |
| A phone takes any hub without two thirds as a witness at once | A phone often reaches a returning hub before other hubs do, and would then label for 130 s. |

With the offer in hand, the keeper labels only the roads on which that box is best.

## What remains

A batch of more than three packets needs a round trip, and a lost packet is not sent again in time. A gap that is shorter
still hides the offer for the few seconds that the asker needs to find the second side. That became [bug 936](bugs/936-gaps-in-a-block-hide-an-offer.md), since mended.
