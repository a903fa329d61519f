# The rule for several cells, checked before it is built

**Several cells are not shipped.** The proposal was `spec/cells/rule.py`, with its models beside it. Both were deleted after 0.9.0, and are in that release. It was [built and measured](cells-built.md), and is kept in the history.

## The problem

Every box tracks every other, so an idle one among 10,000 moves 12.6 GB a day. Cells of 256 to 512 boxes would make that cost flat.
But the [rule for receipts and labels](receipts.md) rests on every hub hearing every other. A review of the first design for cells
found nine holes, and argued a repair for each. The models confirm all nine. They also have counterexamples for ten more, so those repairs were not enough.

## The rule

1. **Within a cell, today's rule holds.** Presence, thirds, spells and passing over are by cell. A member of the zone's cell, the *giver*, gives the receipt.
2. **Thirds are counted on every cell that has held any of a hub's zones,** by every list since the last that it knows to be settled there. Lists only halve or rejoin cells.
3. **The city has thirds too, counted on 256 beacons.** Their words spread in numbered epochs, and count for four.
   A keeper vouches only if it has heard over a third for 130 s. A view spares a phone a witness only if its hub hears two thirds.
4. **A question carries a mask:** the beacons that each relay has heard for 130 s, and that each witness heard in every view that the asker relied on.
   A keeper vouches only if it shares over a tenth of all the beacons with that.
5. **An entry keeps a record until its receipt.** After 5 s it marks the zone in each epoch, and the mark spreads as a beacon's word does.
   It names a *holder* on the giver's side of the cell, if a giver has spoken within 1.5 s. A keeper that does not hear the holder labels the zone.
6. **Every roster has two thirds of the beacons.** A phone pings those that its entry does not hear.
7. **An entry repeats a reply for 1 s, or 3 s with a label,** from when it asked.

## Neither count of thirds can go

| Without | The counterexample |
| --- | --- |
| The cell's | A cell is blocked into halves, and both are open to the city. Both hear two thirds of the beacons. One gives a receipt without the other's keeper, whose table stays whole. So an erase is revived. |
| The city's two thirds | An asker is cut off with a whole cell, which has two thirds of itself. It notes no witness, returns, and gets no label. |
| The city's third | Two boxes of a cell of three vouch, on a side that is on no phone's roster. |

With partitions alone the cell's count can go: `Blocks` then holds in 3,326 states, with receipts and spells counted on beacons.
But the promises cover blocks. Also a receipt is due with two thirds of one cell and a tenth of the city, which the city's count would never give.

## The holes

`python -m spec --without CLAUSE` prints each counterexample. The clauses are in `spec/cells/checks.py`, and begin with these numbers. The first nine are the review's.

| | Model | Without the repair | The repair |
| --- | --- | --- | --- |
| 1 | `Blocks` | The record stays at its entry, or in one half of the cell. The other half shares beacons with it, and vouches. | Marks |
| 2 | `Masks` | The asker above. Or it keeps only a witness's last view, from after the cut healed. | The city's two thirds, and masks of all views |
| 3 | `Finding` | A side vouches that no phone can find. | The city's third |
| 4 | `Ferries` | Beacons spend 4 s on each side in turn. Remembered for six epochs, they hide a lasting cut. | Four epochs |
| 5 | `Ferries`, `Blocks`, `Slots` | A word that goes round a side never ages. An entry hears beacons that do not hear its marks. A new beacon's slot is read as the old one's. | Numbered words, contact both ways, and a mask read by its own list |
| 6 | `Splits` | After a merge, one half is a quorum by its own past while the other gives receipts. Or one cell takes another's word that a list is settled. | Thirds on the zones' cells, settled cell by cell |
| 7 | `Dates`, `Finding` | A cell restarts an hour ahead, and a phone's doubt seems old there. A stale bitmap hides a former home that is cut off. | Swaps carry the clock. Bitmaps of other cells only steer. |
| 8 | `Caches` | A reply is repeated after an erase, or is read late and then repeated. | A lease from the asking |
| 9 | `Visits` | The keeper restarts, and a first packet comes again. Or the entry forgets the link, dials, and sends the question again. | A handshake first, and one link for a question |
| 10 | `Splits` | A cell is split and rejoined. One box alone knows that the split was settled, and is a quorum of its half. The rest count only on the first list and the latest, as `Succession` does, and give a receipt. | Every list since the settled one counts. |
| 11 | `Marks` | The giver takes the record late, and begins its own 5 s. Or it restarts unseen, and the entry still names it. Or a mark waits for a beacon to speak it, and takes 5 + 3 + 3 s. | The wait goes with the record. A giver's word lapses. Marks spread by themselves. |
| 12 | `Blocks` | The review marked whatever lacks a receipt. With half of a cell dead there are no receipts, so keepers that have the offer label it. | A mark names its holder. |
| 13 | `Finding` | A third of the beacons need not be a tenth of the boxes. At 30,000, a roster of any 100 misses 86 beacons with a third of a cell 48% of the time. | Rosters have the beacons. |
| 14 | `Ferries` | One beacon that is never away for over 3 s hides a lasting cut of any size, even with four epochs. | Share over a tenth. |
| 15 | `Harbours` | A box in a cell that is cut off whole thinks that it has two thirds. One that hears only other cells thinks that it is alone. Both give accounts that excuse them. | `Harbour` goes by the city. |
| 16 | `Blocks` | A phone joins two halves of a cell. An entry from another cell speaks for one half by its bitmap, and awaits no keeper. | Only a member speaks. |
| 17 | `LateRaces`, `Carries` | With word 3 s late and only `AWAITED_S` raised, a receipt leaves out a keeper that has not heard that it is passed over. Or a side that has just started has not yet heard the keeper. | `PASS_S` is 4 s, and `LISTEN_S` 6 s. |
| 18 | `Views` | A view from 3.5 s into a cut still has every beacon. The asker then hears nothing for 6.5 s, which is no gap, and a whole grace has gone unseen. | A view is dated by its beacons' words. |
| 19 | `Splits` | At the first split, one side counts on the new beacons, and the other on the old list of all boxes. | The old list counts for the city too, until the new one is settled. |

Hole 10 had a narrow form in the shipped `Succession`, and the router reached it: [bug 1900](bugs/1900-a-list-between-had-a-quorum.md).
Counting every list there stopped receipts after a box was enrolled and never ran, so only the lists up to the oldest that phones use were added. That leaves [bug 1901](bugs/1901-a-list-that-was-passed-over-ages.md). `Descent` will meet the same choice.

## Late word

| Word is late by | `AWAITED_S` | `LISTEN_S` | `PASS_S` | `SETTLE_S` | `Races` and `Sides` |
| --- | --- | --- | --- | --- | --- |
| 2 s | 3 | 5 | 3 | 3 | Hold. These are shipped. |
| 3 s | 4 | 5 | 3 | 3 | Broken by hole 17 |
| 3 s | 3 | 6 | 4 | 3 | Hold, but with nothing to spare |
| **3 s** | **4** | **6** | **4** | **3** | **Hold. These are proposed.** |
| 4 s | 3 | 7 | 5 | 4 | Broken: a keeper that stalled is left out |
| 4 s | 4 | 7 | 5 | 4 | Hold |

The models move a second at a time. So `AWAITED_S` of 4 s has no counterexample at 3 s, and is there for word that is a little later.
One simulated run had word 0.08 s too late for 3 s. If step 1 measures word later than 3 s, take the last row.

## What each model shows, and leaves out

All sizes and clauses together take 76 core-seconds.

| Model | It tries | It abstracts |
| --- | --- | --- |
| `Blocks` | Every graph of four groups, and of three with one-way links. Every place for four beacons, the entry and the giver. | Blocks stand still. Words and marks pass along any chain. The claims about `Carry` are only of who speaks. |
| `Marks` | Each second of a grace: tries that fail, and a giver that restarts | One record, which the entry has from the start. The giver's own marks are written out again. |
| `Finding` | Every cut of 9 and 12 boxes, and every roster | A phone finds any box of its roster in time. |
| `Masks` | Every order of sides for a relay, a new phone and an old one | Steps of 10 s, a window of 10 s, and two sides. The phone's next entry is beside the keeper. |
| `Ferries` | Every way for beacons to move through a grace | They move together, and carry no marks. |
| `Views` | Every pattern of lost views, by half seconds | One cut and one entry |
| `Slots` | Every cut, as a beacon is replaced | Two lists, and no seat is used again |
| `Harbours` | Every order of company for one box | The asker's part is left to `Apart`. |
| `Splits` | Every order in which up to six boxes take three lists and settle them, under every cut | Two cells. No restored disks, no holding up, and no credit for retired boxes. A hub that hears a box hears of its list. |
| `LateRaces`, `Carries` | `Races` and `Sides`, with word 3 s late | As those do. A keeper is taken to hear its quorum on time. |
| `Dates`, `Caches`, `Visits` | Every order of a few events | They are little more than stories. `Visits` runs no code of the rule. |

That the models fit together is an argument. `Tables`, `Pasts` and `Origins` are taken to hold within a cell, and were not run with the new periods.

**Not modelled at all:**

- That a due receipt comes. The entry must find a way to the cell, and one detour does not cross a chain of three groups. Labels are right whether or not it does.
- That `voided_at`, `init`, revocations, editions and troubled keepers reach every cell. That is plain delivery, so a model could only assume it.
- A handover to keepers in another cell, and heartbeats that span cells of an earlier list.
- Live asks through an expert's home in another cell, copies, and blind records.
- Any cost: bytes, or the share of labels with 60% of the boxes dead.

## What still breaks it

Both cases are in `LIMITS`, and a test sees that they fail. Both need beacons that are away for 3 s or less at a time, throughout a grace.
Such short cuts are already [assumed away](bugs/85-labels-assumed-away.md).

- Over a tenth of the beacons go from side to side like that. One cell is better off here, since a relay's marks travel with its own bit.
- One does, and it completes both the entry's two thirds and the keeper's third.

A roster also misses a group that has none of its beacons. For a tenth of the boxes, chosen at random, that is one time in 70 million. With few beacons it is common.

## What step 1 must do: one cell of any size

The first three are [done](few-heartbeats.md). `LateRaces` and `Carries` are now `Races` and `Sides`, whose clauses include hole 17.

1. Put `WORD_S` and its four periods in `routing/rule.py`. Make 3 s the default lateness of `Races` and `Sides`, delete `LateRaces` and `Carries`, and run all of `spec/` again.
2. Count a keeper as heard when word of it arrives in any of the four epochs, even one that is over 3 s old. `Presence.since` drops those, and the models do not.
3. Measure how late word is, at the worst. The periods are right only up to `WORD_S`.
4. Keep each record at its entry until the receipt, as an `Errand`. Send its wait with it, and renew the giver's word each second.
   If no giver has spoken, the entry marks the zone's keepers after 5 s, as it does today. Hole 11 needs only one cell. This and the next are [built](givers.md).
5. A `Poll` and a `Word` come from the givers of each side. `POLL_S` is timed at the giver that polls, over the whole way.
6. Send no question in a first packet, and never send one again on a new link to the same box. Give an entry's cache `may_repeat`.

## What step 2 must do: several cells

1. Move `spec/cells/rule.py` into `routing/`. `Descent` replaces `Succession`, and must take over its retired boxes and holding up. Extend `Splits` to those, and to restored disks, first.
2. Keep one `Descent` for cells and one for beacons. By a list of one cell all members are beacons. Run `Horizon` then too, or the first split labels the city for 130 s.
3. Heartbeats span all of `Descent.lists`. A hub answers any box that still counts it, or a half that settles later never could.
4. A settled number has no meaning without its cell. With several cells, ignore `CheckIn.settled`, and let `Contents.settled` be the least of all cells'.
5. Send marks and beacons' words in the same numbered epochs, merged as `Presence.merge` does it. Fold marks that have a holder into one for each cell and holder, so that their size is bounded.
6. Add the beacons, their date and their list's number to `View`, and a mask to each witness and question. A cached reply keeps its keeper's mask, and is judged anew for each asker.
7. Go through every call of `was_with` and `has_been_with`: each is false of a hub in another cell. A home that carries a live ask must narrow the mask. `_has_missed_none` belongs at the giver.
8. Set `View.most_ms` and `Harbour` by the city. Make `View.absent` by `absent`, and advise an old phone of homes in one cell, since any other witness labels it.
9. Swaps carry the clock, `voided_at`, `init`, troubled keepers, and digests of lists, editions and revocations. Keep `voided_at` by cell, or one cell's loss has every phone deposit again.
10. Until the receipt, the entry tries other keepers, any member of the cell, and then a way through other cells. It carries polls between halves of a cell that it reaches, as a phone does.
11. Force few beacons and short rosters in the fault schedules, but over ten beacons, or a tenth is one. The checker must then excuse a blocked group that has no beacon of the phone's roster.

Three of the review's repairs are not needed for safety. Holders replace heartbeats sent through other cells. Beacons on the roster replace a roster for each cell, with its own swaps and bits.
And a mask need not lapse with its list.

## What failed, and wrong guesses

- That raising `AWAITED_S` would cover later word. It is the one period that whole seconds do not need.
- The first model of late word had only the two ends, on time and latest. One word then came twice and filled the gap before the next, so `AWAITED_S` of 3 s passed with word 4 s late.
  The second let a word be skipped for ever, and broke the proposed periods too. Now each word arrives once, by its time.
- `Masks` passed with hole 18 open, since its steps are whole graces. That hole was found by reading, and then modelled. So were the others from 10 on, but for 17. There may be more between the models.
- To have beacons echo each mark would show that it had got through. By arithmetic that needs marks after 2 s, when healthy receipts are still under way. It was not built.
- To ask that masks share a third would close more of hole 14. With 60% dead and some boxes flapping, too few would be left. That is an estimate.
