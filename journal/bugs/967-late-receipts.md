# 967. Receipts are late when faults follow each other

**Status:** partly fixed

**Found by:** the random schedules

**How it showed.** Receipts came 0.3 s late, or never. `tests/deposits/test_due_receipts.py` piles faults on 2 to 9 boxes while a receipt is due. It failed 14 of 1,000 draws, and now none.
Nine more schedules failed while the phone itself lost 60% of its packets. One also pooled a replaced answer, and one missed a label. They are [below](#a-phone-that-loses-most-packets).

**Cause.** There were nine. The seeds were shrunk and traced before any was mended, but for 21422, whose trace is older, and 24003.

| Seed | Cause | Now |
| --- | --- | --- |
| 20862 | The phone left an entry that was about to give the receipt. | It stays with the hubs that have the record. |
| `24003 --deposit-s 0` | Each new entry was given a new number, which undid what keepers had confirmed. | A record that is under way keeps its number. |
| `21422 --deposit-s 0` | A keeper that was back for a moment began the wait of 6 s anew. | An absent keeper is passed over too, [however many hubs are missing](2301-many-keepers-back-for-a-moment.md). |
| 21350 | The only whole keeper lost most packets, and could not be passed over. | It can be, if all its fellows have the record. Together they are whole again. |
| 20862, 21350 | Repeats to a lossy keeper backed off, and a batch needed all of its packets. | While both ends have time, up to four packets go at each tick, each of use alone. |
| `22330 --sleep`, `24271 --deposit-s 0` | Two boxes started out of each other's reach. Neither would date its disk, so neither saved. | A phone that joins them shows that a receipt is due. |
| `23163 --sleep --routes` | Restored boxes forgot that their list was settled, and needed two thirds of the first. | That is in their memory too. |
| Draw 315 | The entry had not heard a healthy box throughout, so could not speak for it. | The phone carries the poll to that box. |
| None | A silent link waited out its back-off, though its hub answered pings. Pings came every 2 s. | It resends at once. A phone with a change pings a short roster more often. |

**Fix.** As in the table. These were late, of 100 seeds each, with 60% loss at one place.

| The loss is at | Before | After |
| --- | --- | --- |
| The only whole keeper of three | 33 | 0 |
| One of two boxes | 7 | 0 |
| The entry, among six | 12 | 0 |
| The phone | 1 | 0 |

The changes were measured mostly together. Passing over the only whole keeper took the first row from 22 to 0.

**Cost.** A moving phone holds two links until its receipt. A keeper that is back from a short absence may hear that it was passed over, and label for a few seconds longer.
Repeats to a keeper that is not heard at all [back off](1083-stories-that-fail-on-some-seeds.md#the-silent-keeper).

**What failed.**

- One packet at a time to a lossy keeper. Each reply ended its silence, so it was neither caught up nor passed over, and 20862 failed again.
- Staying with any number of hubs. Among stalled boxes each polled all the others through the phone, which broke its ceiling on packets. It now stays with three.
- Passing over an absent keeper only after 6 s. 21422 failed again.
- More pings did not mend 24010. A live phone also still takes new numbers whenever its homes change, which costs 24161 its receipt.

**Test.** `tests/deposits/test_due_receipts.py`, `test_delivery.py` and `test_heavy_loss.py`, and `tests/secure/test_pressed_dials.py`. `tests/known/test_late_receipts.py` is expected to fail.

## A phone that loses most packets

20064, 20206, 20310, 20354, 20385, 20522, 21518, and 24010 and 24161 with `--deposit-s 0`, were shrunk. Each needs a burst of loss. 20064, 20310, 20385 and 24010 were traced packet by packet.
One round trip in six succeeds, or one in 40 if the box is lossy too. Yet everything backed off as for a dead hub: a link to one try in 2.25 s, a dial to four tries, and the hub's replies alike.
In 20385 the phone took 9 s to have a link on which to send its change.

A hub that answers a ping now and then, and does not say that it is busy, is neither dead nor slow. While a change has no receipt the phone *presses* up to three such hubs, with a packet every 50 ms.
A hub puts what the phone still lacks into its acknowledgement, so it sends no packet unasked. These had no receipt after 10 s, of 200 seeds each, among five boxes.

| The phone loses 60%, and | Before | As first built | Now | Its packets, before and now |
| --- | ---: | ---: | ---: | --- |
| Has been at rest | 3 | 0 | 0 | 34, 33 |
| Has just been cut off | 25 | 0 | 3 | 66, 73 |
| The same, asked live | 60 | 0 | 2 | 79, 108 |
| Reaches only one box, which it has never met | 160 | 7 | 22 | 117, 128 |
| Three boxes lose as much | 85 | 31 | 40 | 95, 122 |
| All five do | 197 | 197 | Not played | |

It costs a phone up to 600 packets at once, and one a second in the long run.

**What failed.** As first built it also pressed links that were sound or slow. That broke the ceiling on upkeep, and a crowd at slow boxes sent each record 3.5 times, where three are allowed.
It now spares a link whose last reply took over 0.4 s. But heavy loss delays packets too, so that gave back part of the gain: an expert with 12 changes queued again misses its label on some of 800 seeds, where it had on none.
Going by the link's usual round trip, and not its last, broke both limits again. Dialling further boxes while one link works, and pressing for 10 s after the last sign, made no clear difference.

It also presses a hub that has acknowledged its call, but whose greeting or first view it lacks. Such a link seemed sound, and a phone waited 8 s on it. Asked live and just back from a cut, 2 of 140 seeds were late before that, and none after.

**What is left.** Boxes that all lose most packets do not hear two thirds of each other, as in 21518. 20064 and 20385, in which most boxes do, have late receipts on some draws, though not on the present ones.
In 20064 all three boxes lose 60% for 9.4 s of a change's 10. The keepers' replies to each other and the polls that the phone carries are lost, and the receipts that were traced come 0.1 s and 0.3 s late, just after the burst.
In 21350 the one box that kept its disk loses 60% for 14 s, just as its two fellows return wiped. Its first handshake with either ends after 9.5 s, and its own receipts come 3 to 4 s late. A box does not press its dials as a phone does. No number of tries makes any row impossible.
In 20159 a third of 108 boxes lose 60% for 14 s. One of them hands its own record to a giver, whose receipt is sent after 1.9 s, and lost on the last hop. The box takes two givers for silent, and becomes its own.
It then needs a round trip with each of eight keepers over its lossy links, and has the receipt 1.6 s late. A box cannot tell its own loss from a giver's silence. The second late receipt is another lossy box's, and was not traced.
In 24029, asked live, three phones lose 60% for 13 s, and so do 13 of the 40 boxes. All three homes of one are among those, and its calls to two sound boxes bring no greeting.
The others reach a sound box, but need seconds for each round trip. Their receipts come 0.2 to 1 s late, and no answer or label is wrong. Later draws pass, but that cause stands.
In 21414, on `5a8bec03`, a lossy phone twice replaced its link while its receipts were on their way on the old one, and they came 0.8 s late. Later draws pass, but that cause stands.

Passing over a keeper takes 7.75 s from when a hub has the record, which leaves a device 2.25 s to find one. In 21242, on `5a8bec03`, a phone took 2.4 s after a cut, a keeper was starved, and two receipts were 0.4 s late.
On `9da9b6eb` it fails in the same way. The cut ends at 254.95 s, and the phone deposits at 257.03 s. Three keepers confirm within 0.2 s, and the starved one does not. Both receipts are sent at 264.96 s, and arrive 0.05 s late.

In 21169, on `9da9b6eb`, cuts among 123 boxes follow each other within a second. Two phones on the larger side each have their entry cut off, and must begin again at another.

| | p35 | p7 |
| --- | --- | --- |
| It deposits at | 172.01 s | 175.43 s |
| The keeper that is cut off at first | f27 | f26 |
| The first entry sends a receipt, across a cut that has just begun, at | 176.83 s | 179.92 s |
| The next giver has the record at | 177.50 s | 177.93 s |
| Its keepers that do not confirm | f27, f69, f103 | f26, f60 |
| The receipt arrives at | 182.01 s, 0.01 s late | 185.86 s, 0.44 s late |

The times and messages are traced. That the givers were waiting to pass over those keepers, in both seeds, is inferred: their state was not read, and neither seed was shrunk.
For p7 and in 21242 the wait is 7.9 s, which fits. For p35 it is 4.5 s, and what ended it was not traced. The checker finds nothing else wrong in either seed. Later draws of 21169 pass, but that cause stands.

In 21369, on `9da9b6eb`, the cause of 20159 is followed by that wait. Most of 101 boxes are in a burst of loss from 30.41 s to 36.66 s, and three of them change an offer just as it begins.
Each tries two givers, hears from neither, and becomes its own, which takes more than the 2.25 s that it has. At 37.02 s a cut takes away keepers that it has not yet heard from, until 41.92 s.

| | f49 | f28 | f37 |
| --- | --- | --- | --- |
| Its offer changes at | 30.42 s | 30.47 s | 30.93 s |
| It first sends the record to the keepers itself at | 32.89 s | 33.03 s | 33.48 s |
| The keepers, all cut off, whose confirmation is never sent on the last hop | f95 | f44 | f44, f70 |
| It sends the record under a new number at | 39.52 s | 39.54 s | 39.99 s |
| The first receipt comes at | 41.89 s, 1.47 s late | 40.91 s, 0.44 s late | 42.73 s, 1.81 s late |

The times and messages are traced. That each box was waiting to pass over those keepers is inferred: its state was not read, and the seed was not shrunk.
For f28 the wait is 7.9 s, which fits. For f49 it is 9.0 s, and f37 has a receipt only for its new number, after the cut. Why these two took longer, and why each took a new number, was not traced.
The checker finds nothing else wrong in the seed.

In 21469, on `c12b9825`, a cut follows the starving of half of 108 slow boxes. One of those, f89, runs freely from 20.84 s, and is its own giver. A cut at 23.50 s takes away the keeper f44 before it has confirmed.
The other seven have the record on disk by 24.6 s, and from 29.7 s f89 no longer awaits f44. But with a keeper absent, a giver must have heard two thirds for 6 s.
It has heard them since 21.15 s, but counts anew from about 24.8 s, as it does whenever their word is too old. So the receipt comes at 30.95 s, 0.11 s late.
The giver's state was read. That the cut and the boxes' load made that word old is inferred, and the seed was not shrunk.

In 21055, on `c12b9825`, the phone spends those 2.25 s on a back-off. It has been cut off with a phone as its hub, and has sent its offers four times with no receipt, last at 521.45 s.
The cut ended at 519.24 s, and at 521.6 s it has links to boxes, which take deposits. New terms need a new number, and that waits a second for each repeat, up to three. So it deposits at 524.51 s.
Another cut takes away the keeper f2 at 524.52 s. The giver passes it over from 528.4 s, and three receipts come at 531.35 s, 2.1 s late. The phone's state and the giver's were read.
The pause lets keepers confirm the last number. But that number was only of offers, which the phone does not give to boxes, so here it gains nothing.
With a pause of one second on coming back to boxes, the receipts come at 522.6 s and the seed passes. That change, `ddcc8786`, is not shipped, since the other schedules have not been played with it.

## The missing label of 20385

A phone publishes while it and four of five boxes lose most packets. No box had its deposit 10 s later, when a keeper vouched for a poorer answer.
One delayed reply had made both its links seem slow, so it pressed neither. And it presses only hubs that it has happened to hear, which need not include the sound one.

It now presses a slow link if two of the hub's last 16 packets are missing, since a hub that is only slow leaves no gaps. While no keeper has the change it also pings up to eight hubs in turn,
and presses the three that answer most often. 20385 then has its label, and one receipt is still late. The same story on 200 seeds:

| | Missing labels | Late receipts | Limits on packets and repeats |
| --- | ---: | ---: | --- |
| Before | 15 | 142 | Kept |
| Press a slow link once it is silent | 10 | 132 | Not tried |
| Press every slow link, for twice as long | 5 | 107 | Broken |
| Press a slow link only for news, and ping the others | 4 | 107 | Broken |
| **Press a slow link that has gaps, and ping the others** | 3 | 101 | Kept |

With only the phone lossy, none of 200 missed a label before. In two of the three that are left, no box answered a ping for 4 s or more: a round trip succeeds one time in six at best.
More pings would break the limit for a phone that is merely cut off, which it cannot tell from this.

A keeper could instead label while most of its own links lose most packets. That was not built. Such a link delivers under one packet a second, which is too few to tell 60% of loss from 20% within the grace.

**A second reader's verdict.** That no number of tries is enough holds, since random loss can take every packet. That is [limit 85](85-labels-assumed-away.md). It does not show that 3 missing labels in 200 is the least.
The case against labelling under heavy loss rests on today's rate of packets, and the late receipts of 20385, 20959 and 21518 have no proof. So the rest stays open.

**Since then** a stranded phone [names its zones in single packets](../pleas.md), which need no round trip. At first those counted only once two had reached one box 2.75 s apart. Three seeds of 1,000 still missed a label.
None was within limit 85, since in each a plea reached a box in time.

| Seed | The first plea arrives at | Why a keeper still vouched at 10 s |
| --- | ---: | --- |
| 424 | 3.8 s | The deposit reached a box at 7.7 s, and its repeats to one lossy keeper were all lost. |
| 742 | 5.8 s | No box had two pleas far enough apart. The deposit came at 9.7 s, and had reached one keeper. |
| 968 | 5.3 s | Pleas counted only at 9.4 s, and word of that had not reached one lossy keeper. |

Now one plea in the grace of a change has its zones labelled for some seconds. Seeds 1 to 1,000 then miss none. Seeds 1 to 600 must pass, in `tests/sim/test_pleas.py`.

**No design brings that to none.** Take a run in which the phone is idle, and one in which it learns a better answer and each packet that it sends in the next 10 s is lost. With 60% of loss and n packets, the second has a chance of 0.6 to the power n.
Every box has the same inputs in both, and so gives the same reply, which is vouched for in the first. A second reader found that this holds, and claims no more than limit 85.
The same goes for one keeper, if every packet that carries word to it is lost. How many packets are spent on either is a choice, so the rate is not proved to be the least.

## Copies, beneath all messages

A node that misses most packets now [sends each of its own six times](../copies-under-loss.md) while a change waits. In a sweep of heavy loss, 131 late receipts became 8.
The mend of 21055, above, is shipped too. What is left is a phone that hears nothing for seconds, and the 7.75 s that it takes to pass a keeper over.
CI's schedules 20159, 20959, 21242, 21369, 21469 and 21518 now pass. Each may owe that in part to new draws.
21350 fails again on the new draws, and takes one of the freed places. An independent reader traced it. The box's first handshake now takes 14.2 s, handshakes get no copies, and its receipts are about 4.3 s late.
It fails alike without the copies, the pacing and the wait for former keepers. It passed, on one draw, when the box pressed its dials every 50 ms as a phone does. That is the next thing to build.
