# Several cells, built and not shipped

## The problem

In [one cell](few-heartbeats.md) an idle box moves 1 GB a day among 2,048, and 4.3 among 10,000. [Several cells](cells.md) should make that flat.
They may ship only if 2,000 schedules with small cells miss no label and revive no erase.

## What was built

It is commit `d7a1c134`, on `c507911b`: 604 lines more, and 96 fewer. There `HIVEWISE_CELL_SIZE=16` forces small cells in the simulator.
It is simpler than the proposal in five ways, of which none has a model.

- **A list's depth follows from its members,** so every earlier list has its own cells, with no new history to sign. Beacons are every second, fourth or further seat, and so as many as a cell.
- **Heartbeats span the widest cell of any list in use.** So they narrow a month after a split, when no hub still counts on the old cell. That takes the place of `Descent`.
- **Marks stay city-wide, and name seats.** A giver with no receipt marks the absent keepers that lack the record, so no holder is needed. A stand-in is never whole.
- **A mask goes on the link,** ahead of whatever is sent to another cell. The question's path and the phones do not change. A witness or relay whose own mask has not come causes a label.
- **Rumours steer.** Each heartbeat has two other cells' bitmaps, in turn.

## Side by side

`bench.network.word 2048 calm kill60`, one run each. The figures for one cell are [the earlier ones](few-heartbeats.md#how-late-word-is).

| 2,048 boxes | One cell | Four cells |
| --- | ---: | ---: |
| GB a day in calm | 1.00 | 0.96 |
| Worst word in calm, s | 1.9 | 2.0, within a cell |
| Worst word after 60% die, s | 2.3 | 2.3, within a cell |
| Still vouch after that | 99.9% | 100% |

So they gain nothing at this size. Beacons, rumours and a third more heartbeats cost what the shorter bitmaps save.
The cost does look flat: with cells of at most 16 it was 0.77 GB among 48 boxes, and 0.77 among 1,100. No larger network was played, so about 1 GB at 10,000 is an inference.
Phones' labels were not compared. A second try through another cell is always labelled.

## The schedules

116 were played with cells of at most 16, in all four modes. All but two had 20 to 34 boxes, and were chosen for lasting under 170 s. 32 boxes split when one is added.

| | Schedules |
| --- | ---: |
| A missing label, a revived erase or a lost deposit, outside the listed limits | 0 |
| Late receipts | 13 |
| A box over the cap on its share | 3 |

None was traced. The checker does not judge by cell, so some of those receipts were probably not due. The same seeds were not played with one cell.

## Why it is not shipped

- 116 schedules are not 2,000. At a minute each, the rest would take all 32 cores for an hour, and again after each fix.
- It has known gaps, by reading. A cell that narrows its heartbeats can leave its sibling with no quorum. Lists from before `--boxes-upgraded` are counted by cells, which they never had.
  `ca publish --fleet` settles nothing, and nor does a phone's word. The month after a split was never played, and the review's holes have no stories.
- It gains only beyond 2,048 boxes, where it can least be tested.

One cell carries the target at 4.3 GB a day. Take this up again if that is too much for the boxes' uplinks, or for 30,000 boxes. Begin with the checker, and then the late receipts.

## Wrong guesses

- That it would take 1,500 lines, and new fields for phones.
- That it would cost 0.5 GB a day. That model charged nothing for packets' headers, pulls or steering.
