# 1080. A box holds more of the offers than the contract allows

**Status:** partly fixed

**Found by:** the random schedules, once they judged `central_index`

**How it showed.** In 20018, three boxes of 40 are blocked from the others, and one then held 17 of the 24 contexts. 30 of CI's schedules failed so, most with over 100 boxes.

**Cause.** There were five. For eight seeds, what each box held was compared with what the list gave it.

| Seeds | Cause | Now |
| --- | --- | --- |
| 20018, 20528, 20918 | Boxes stood in until each zone had two keepers in reach. Seven boxes of 90 so held over a quarter each. | A side with no quorum wants one keeper for each zone. |
| 20728, `24028 --deposit-s 0` | After a heal, a box kept the live offers that it had stood in for, for 20 s. No keeper pulls those. | It drops them after 4 s. |
| 20279 | `held.csv` counted a box's own offers. The contract counts only others'. | They are left out. |
| 20069, 20079 | There was no fault. With 24 contexts and 263 boxes the bound is 1.9, and three lay in neighbouring zones. | [No placing by a list avoids that.](../excuses.md#7-offers-that-lie-in-one-boxs-listed-zones-1080) `lab check` still fails such a run. |
| 20189, 20659 | The nearest present box stood in, however much of the ring that gave it. | [Stand-ins share the ring evenly](../no-added-work.md#eight-keepers-within-the-cap), on lists of up to 256. |
| 20559, 20079 | A stand-in has a lawful share of the zones, but the 24 contexts lie unevenly. In 20559, on a side of 12, a box holds 10.4% of the zones, where the cap is 11.9%. Its listed zones have three contexts, and one more takes it over. In 20079, on a side of 25, a box holds 6.3%, where the cap is 7.9%. Its listed zones are over already, and it stands in for two more contexts, where 1.9 are allowed. | Open. 21109 fails alike: on a side of 11 boxes of 121, one has ten listed zones with three contexts, and stands in for six with three more. That is 11% of the zones, where the cap is 16.5%, at one count just as a cut heals. |
| 20279, later | The same, on a side of 61 boxes of 112. A box has ten listed zones and stands in for three, which is 9% where the cap is 18%. They have 6 of the 24 contexts. | Open |
| 20678 | A box of 22 has 13 of 36 zones, and by chance 15 of the 24 contexts, with no fault. A new list takes one zone away during a cut, and the box has yet to hand it over. The rest are exactly at the cap, so no excuse applies. Eight keepers make such draws likelier than six did. | Open |
| 20879 | A box stood in on a side of eight boxes of 199. Two seconds after the heal, with half of the other boxes down, it still has 14 of 144 zones, where the cap is 21%. They have 8 of the 24 contexts, six of them in zones that it stood in for. | Open. The seed now passes, by the luck of its draw. |
| 21039 | On a side of 56 boxes of 128, a box has nine listed zones with five contexts, and stands in for five zones with one more. That is 10% of the zones, where the cap is 19%. | Open |
| 21577 | Under two seconds after a cut of 112 boxes into 50 and 62 has healed, three boxes each have five contexts in their listed zones, and a sixth in one zone that no list gave them. That they stood in for it is inferred: the list never changed, and they did not hold it before the cut. | Open. It had ended by the next count. |
| 21368 | The list grows to 20, which doubles each zone's keepers and moves nearly every zone. Two seconds later three boxes hold 18 or 19 of 36 zones, since they have their new ones and have yet to hand over the old. This is a cost of the winding, and no chance of the draw. | Zones are wound and unwound a few at a time. |
| `22135 --most-boxes 40 --sleep` | The same, as a list falls from 40 to 39 during a cut. Nine seconds later a box has 16 contexts, seven of them in zones that it has yet to hand over. | Zones are wound and unwound a few at a time. |
| `22329 --most-boxes 40 --sleep` | The same, twice: a list falls from 40 to 39, and is back at 40 after 13 s. Another 13 s later three boxes have 16 contexts each, 8 to 10 of them in zones that only the earlier lists gave them. Why the handover takes so long was not traced. An edition has reached only some boxes, these three among them, and a pull under another edition does not count, so it probably waits for that. | Zones are wound and unwound a few at a time. |
| `961139 --most-boxes 20`, `964118 --most-boxes 20 --deposit-s 0` | A box's listed zones put it exactly at the cap. As an entry it also keeps a reply from another zone, to repeat it, and that context counts too. Its tables and its replies were read. It needs no fault. | Open |
| Generated cities of 20 to 30 boxes | There was no fault. One box's zones lay together in the busy centre, and had 53% of the offers. | The city is wound round the ring. |

**Fix.** As in the table. Of 29 of those seeds that were played again, four still failed. With one or two boxes on a side, [no fix is possible](../excuses.md#6-too-few-boxes-on-a-side-to-share-the-offers-1080).

A sixth of the zones is now wound with each box from 15 to 20, and a twentieth is unwound with each from 40 to 60. In a uniform city of 256 zones:

| The list grows | The most that a box holds during the handover, before and now | Zones with only new keepers, which label for 130 s |
| --- | --- | --- |
| From 19 to 20 | 55%, 46% | 44%, 8% |
| From 39 to 40 | 39%, 23% | 62%, 3% |
| By one, from 14 to 19 | 27 to 31%, 31 to 35% | None, 8 to 11% |
| By one, from 40 to 60 | 15 to 21%, 16 to 23% | None, 3 to 5% |

If all offers lie in half of that city, the first two rows are 72% and 53%, and 59% and 26%. So the step to 20 can still break the cap, as can a list that leaps over those ranges.

**Cost.** The last two rows are one. If the one stand-in dies, its zones' answers are missing on that side until the phones deposit again. Such a side gives no receipts, and labels all.

**What failed.** Choosing stand-ins by what they hold was not built. Every hub of a side would have to agree on each zone's offers before it could place any.
Boxes could publish their counts in the directory, so that a full one declines. That was rejected on paper: a stand-in vouches because every entry agrees on it within seconds, and the directory promises no such time.
A box could instead refuse the zones beyond its share, but that side would then get no answer in them.

**Test.** `tests/deposits/test_stand_ins.py`. `tests/known/test_islands.py` is expected to fail, as are the seeds under this number in `tests/known/schedules.toml`.
`tests/routing/test_ring.py` checks the shares of a busy district, and of stand-ins.
