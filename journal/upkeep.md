# What a change of hubs costs

Superseded by [list.md](list.md) and [repair.md](repair.md). The *knock* is now called a ping, and has a fixed budget.

## The problem

The first real `blackout-60` of the new overlay, at 20,000 questions a second, was 90.6% good, with 23%
in its worst 5 s and 370 late replies. The same code was over 98% in the simulator, which has no
processor limit. So the simulator was made to count messages by kind, second by second.

## What was found

| Seen | Cause | Change |
| --- | --- | --- |
| 11,000 dials a second | Labels need every active phone to call the hubs that its homes miss, and each call began a handshake. | A *knock*: one small packet, with no state and no key work at either end. |
| Deliveries going round between hubs | When a hub dies, all have heard it last at about the same time, and each took another for a way to it. | A detour counts only if it is two pulses fresher than the node's own news. |
| Every offer sent again on each change of homes | A report was the whole summary. | Reports hold only the zones that changed, and a move is posted at most every 3 s. |

The first two together took the run to 92.6% with no late reply, on another seed. We did not time them
apart. Current figures are in [the manual](../docs/faults.md).

## Options not taken

| Option | Why not |
| --- | --- |
| No calls to missing hubs | A phone that reaches both sides of a cut would not know, and [labels](labels.md) would be missed. |
| Keepers exchange offers, so that an agent sends one copy | It saves agents three sends of four, but an agent could then not tell its phone that every keeper has the offer, which is what lets the phone sleep. |

## What is left

Most misses in a blackout are made by the app's [throttle](client.md), in the seconds when the machine is
full. And when a fifth of the phones are cut off from every box, they must carry 4,000 questions a second
on volunteers. That is [weak hubs](herding.md#weak-hubs-with-three-homes-040) again, and about half of
their answers are good.

In the simulator, the second after 12 of 20 boxes die has 8,800 knocks, 3,200 views, 2,900 deliveries
with as many acknowledgements, and 1,200 dials. Knocks then go on at about 6,000 a second until the boxes
return. They come in bursts every 2 s, since all phones learned of the loss together. Spreading them was
not tried.

## Wrong guess

We expected handshakes for new homes to be the cost, as in 0.3.0. Resumption had already made those
small. The cost was the vigilance that the labels need.
