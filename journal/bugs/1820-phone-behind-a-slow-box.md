# 1820. A phone that reaches only a very slow box has late receipts

**Status:** open

**Found by:** the schedules with a sick box

**How it showed.** One box's packets take 1.5 s each way for 14 s, and some phones are blocked from every other box. In 25003, 25066 and 25077 their receipts are late.
In 25066 a box also gave a poorer answer with no label. That part is fixed.

**Cause.** No handshake ends over a round trip of 3 s, so the phone gets no link. In 25066 `p6` dials `f6` at 35.8 s. It has no link until 49.5 s, just after the delay ends, and then has its receipts within a second.
The other two have the same pair of faults, and their first late receipt is a blocked phone's.

Its changes wait too. In `965147 --most-boxes 12 --sick` the slow box pooled an opinion that such a phone had replaced 12.5 s before, with a label.

The label was missing though `f6` knew of the phone. Its nudges came from 41.2 s on, and its offer counted from 46.8 s. But only a box with a shut door passed such calls on to the keepers, and a slow box's door is open.

**Fix.** For the label only. A hub whose round trip is over 1 s, and that a stranded phone keeps calling, marks every keeper as a shut door does. It also sends `TooSlow` with each heartbeat, since its epochs may be over when they arrive.
The round trip is the time until its own bit comes back in an epoch, which costs no packet. The phone is first given what is left of the grace to get in.

**Cost.** Every answer is labelled while such a phone calls, and for 130 s more. That is needless if it gets in just in time.

**What failed.**

| Attempt | Result |
| --- | --- |
| Strand no phone on a slow box, and put the case under [limit 85](85-labels-assumed-away.md) | A second reader undid that. The proof needs every packet of the expert to be lost. Here they all arrive within 1.5 s, and the grace is 10 s. |
| Raise `DIAL_TIMEOUT_S` from 3 to 8 s | None of the three verdicts changed. |
| Label at the first call | With 0.5 s each way a phone with a ticket gets in, and yet 40 of 40 answers were labelled. Now none is. |
| Go by the links' own round trips | It mended 25066 and a story of 4 boxes. With 8 or more and no traffic the links measured nothing, and among 20 boxes 40 of 40 labels were missing. |
| A flag in each heartbeat | It adds a byte to every heartbeat of a sound network. |

A later trial timed one restarted phone's erase, among four simulated boxes. These are the seconds to its receipt:

| Round trip | As shipped | `DIAL_TIMEOUT_S` of 8 | That, and no brief dial with news and no link |
| ---: | ---: | ---: | ---: |
| 2.2 s | 10 | 10 | 7 |
| 3 s | None in 60 | 13 | 9.5 |
| 4 s | None in 60 | 17 | 12.5 |

So a longer dial does let such a phone in, but a dial, a view and a deposit are three round trips, which use up the grace. Schedules 25066 and 25077 were still late with both changes.
They are not shipped: the same limit says how long every hub keeps each unfinished handshake, and that was not measured under a crowd. A longer limit for a phone's resumptions alone is the next thing to try.

[Bug 1920](1920-other-delays-that-keep-a-phone-out.md) has the delays for which a label is still missing.

**Test.** `test_every_asker_labels_for_a_phone_that_a_slow_box_cannot_let_in` in `tests/sim/test_sick_boxes.py`. The late receipts are those three schedules, in `tests/known/schedules.toml`.
