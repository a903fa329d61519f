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

The other seeds in [deposits-left](deposits-left.md), and `9500255`, `9500417`, `9800078`, `9800204` and `9800263`, are not traced yet.

Four of the 1,600 passed on 0.7.0 and fail now. 21350 is traced. 20862, 21279 and 21469 are listed by their faults alone: a lossy keeper beside a retired one, and phones that start among a crowd of wiped, slow boxes.
