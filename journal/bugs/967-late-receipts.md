# 967. Receipts are late when faults follow each other

**Status:** open

**Found by:** the random schedules

**How it showed.** Receipts came 0.3 s late, or never. `tests/deposits/test_due_receipts.py` piles faults on 2 to 9 boxes while a receipt is due. It failed 14 of 1,000 draws, and now none.
Receipts are still late in `24010 --deposit-s 0` and `24161 --deposit-s 0`, by 0.1 and 0.2 s. In both the phone itself loses 60% of its packets.
So it does in 20064, 20310, 20354, 20385 and 20522, which were shrunk but not traced. 20354 also pools a replaced answer, and 20385 misses a lossy phone's offer with no label.

**Cause.** There were nine. The seeds were shrunk and traced before any was mended, but for 21422, whose trace is older, and 24003.

| Seed | Cause | Now |
| --- | --- | --- |
| 20862 | The phone left an entry that was about to give the receipt. | It stays with the hubs that have the record. |
| `24003 --deposit-s 0` | Each new entry was given a new number, which undid what keepers had confirmed. | A record that is under way keeps its number. |
| `21422 --deposit-s 0` | A keeper that was back for a moment began the wait of 6 s anew. | An absent keeper is passed over too, while at most eight hubs are missing. |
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
A dead keeper is sent up to 32 packets a second by each entry that has records for it, for 3 s.

**What failed.**

- One packet at a time to a lossy keeper. Each reply ended its silence, so it was neither caught up nor passed over, and 20862 failed again.
- Staying with any number of hubs. Among stalled boxes each polled all the others through the phone, which broke its ceiling on packets. It now stays with three.
- Passing over an absent keeper only after 6 s. 21422 failed again.
- More pings did not mend 24010. A live phone also still takes new numbers whenever its homes change, which costs 24161 its receipt.

**Test.** `tests/deposits/test_due_receipts.py` and `tests/deposits/test_delivery.py`. `tests/known/test_late_receipts.py` is expected to fail.
