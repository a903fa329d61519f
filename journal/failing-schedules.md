# The schedules that failed on 0.7.0

CI played 1,600 schedules with no erase, and never turned deposits off. Fresh ones failed about once in a hundred, untraced.
It now also plays about 400 with `--sleep`, 200 with `--sleep --routes` and 400 with `--deposit-s 0`: those of three ranges of seeds that draw up to 40 boxes, since the larger take most of the time. One that shows an open bug is listed in
`tests/known/schedules.toml` by its seed and kinds of breach, and must fail in just that way. The judge gained no excuse.

These were shrunk on 0.7.0.

| Seed | The faults that matter | What it was |
| --- | --- | --- |
| `9100025 --sleep` | A long cut, and a phone's crash | Numbers that were sent and never saved ([bug 717](bugs/717-unsaved-number-revives-an-erase.md)) |
| `9400048 --sleep --routes` | A restored phone, and most boxes wiped with slow clocks | The same family: it numbered its records by those clocks. |
| `9200050`, `9800124 --sleep --routes` | A device is wiped while the seeds are wiped or restored | The simulator lost revocations that real credentials hold. Both shrunk schedules pass now that it keeps them. |
| `80117 --sleep` | A restored phone, blocked from every box that it knows | [Bug 917](bugs/917-replaced-answers-served.md) |
| `9800240 --sleep --routes` | One box misses an erase, and the others are restored | A labelled reply within 3 minutes, from a hub that had not started since. That is allowed, but the checker takes the phones to tell it again after their receipts. |
| `9500265`, `9500385`, `9500484`, with `--sleep` | Erases during a long cut | By their faults, [bug 968](bugs/968-erases-beyond-a-cut.md) |
| `21422 --deposit-s 0` | Cuts in a row | [Bug 967](bugs/967-late-receipts.md) |
| `20747`, `9700215`, with `--deposit-s 0` | A surge | [Bug 969](bugs/969-unexplained-asks.md) |

These were shrunk later, also on 0.7.0. The plots of the first three are in `tests/sim/test_shrunk_schedules.py`. Each fails there on three draws of three, and now passes on them.

| Seed | The faults that matter | What it was |
| --- | --- | --- |
| `9800204 --sleep --routes` | Both boxes are restored while only phones join them. | Late receipts, mended since. Which change did it was not traced. |
| `9800263 --sleep --routes` | The last box is restored after the other has retired. | The same |
| `9500417 --sleep` | A box is handed a list while it is being restored. | The simulator lost that list, which real credentials hold. |
| `70315` | Short cuts with a willing phone, and then a surge | The volunteer gave keepers the mere offers that it had been given, which replaced the deposits. Boxes now take nothing from a volunteer: `test_a_phone_that_falls_asleep_beside_a_volunteer_keeps_its_deposit`. |
| `9800183 --sleep --routes` | A phone crashes with most boxes. | Its next record had a lower number than one that it had sent, and got a receipt: the family of [bug 717](bugs/717-unsaved-number-revives-an-erase.md). |
| `70187` | A new phone starts on a side whose only seed is a willing phone. | It was never ready (bug 1024). |
| `41126 --sleep` | A restored phone knows only a box that is cut off. | [Bug 917](bugs/917-replaced-answers-served.md), for a phone that can be dialled |
| `60176 --deposit-s 0` | Phones are blocked 0.37 s after a box is added. | By its faults, [bug 585](bugs/585-a-moment-between-cuts-tells-of-no-new-box.md) |
| `2034 --deposit-s 0 --routes` | A surge | [Bug 969](bugs/969-unexplained-asks.md) |
| `80151`, `1004`, `9500255`, with `--sleep`, and `9800078` with `--routes` too | Erases during a long cut. Only the first shrinks far, since a share near 90% needs nearly every fault. | [Bug 968](bugs/968-erases-beyond-a-cut.md) |
| `1035 --sleep --routes` | Two boxes of three are wiped and starved, and the third has two cuts 0.3 s apart. | By its faults, [bug 967](bugs/967-late-receipts.md). It failed on one other draw of six, and now on none, which shows little. |

Four of the 1,600 passed on 0.7.0 and fail now. 21350 is traced. 20862, 21279 and 21469 are listed by their faults alone: a lossy keeper beside a retired one, and phones that start among a crowd of wiped, slow boxes.
