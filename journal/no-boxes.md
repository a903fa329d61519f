# A thousand phones with no box

**The problem.** `no-fog` on 1,000 processes had 48% good answers, where 0.6.0 had 99.8% ([bug 903](bugs/903-phones-with-no-box-swamp-their-hubs.md)).
Play began after 50 s, while the hubs were still taking in the phones' first records. Questions themselves took about as many packets as in 0.6.0.

**How it was traced.** Messages were counted by kind in the simulator, and then in real nodes, with their syncs.
Among 300 simulated phones, 3,857 records crossed a link between hubs 1.8 million times, and 5,000 were still pending after 50 s.

| Cause | Change | What it gained |
| --- | --- | --- |
| A batch that came by a detour sent all its receiver's letters back that way, batches included. So two hubs kept each other on it, and their repeats queued a megabyte at one hub. | Only replies take the way back. Records that would wait over 0.3 s on a detour are dropped. | 1.8 million crossings fell to 0.28 million, and the phones settled in 36 s. |
| A real phone counts no processor time, so as a hub it reported no load, and nobody backed off. A simulated one does count it. | It says that it is strained while its input waits. A strained hub takes no detour round a link that is heard. | Not measured alone |
| A live phone saved its memory at most views, wrote its ledger again for each receipt, and overwrote the old row each time. The one disk gave about 1,700 syncs a second, and hubs' writes waited 7 s. | Homes and volunteers are saved once a minute. Receipts share a write, and a replaced row waits for the next deletion. | Saves of memory halved among 80 simulated phones. |
| A keeper synced four times for each batch. | It rests up to 0.15 s after a small write, and while busy overwrites every 2 s. | In `storm`, 20 boxes' peak fell from 2,700 syncs a second to 700. |
| Each change in one of eight homes sent all records again, and each new home was taken for news of other keepers. | Records stand for up to 55 s while over three of the homes that they name do. A phone with many homes moves at most every 15 s. | 62% good became 96%. |
| Slow keepers seemed silent, so phones carried notes and gave every record to further hubs. | Hubs that are phones do not poll. | Copies for further hubs were over half of all records sent in the last real run. It was not played again. |

These are single runs of `no-fog` for 15 s, seed 8301, compiled, with a counter in each node.

| Build | Cores free | Good share | Late receipts | Missing labels | Phones' cores |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | About 13 | 3% | 15,252 | 96 | 12 |
| The first four changes | Up to 22 | 62% | 3 | 0 | 17 |
| The first five | Up to 22 | 96% | 0 | 0 | 11 |

**What failed.**

- *Keeping the named homes until the new ones have settled.* It halved the sends for new homes, but more went to homes that passed for other sides, and packets hardly fell. It is in the history, with its revert.
- *Asking for no advice while hubs are slow* was tried only together with that, and left out: a phone could stay with too few homes.
- *Disks in memory* did not help on a crowded machine, so syncs were not the only cause.

**What is left.** While hubs are chosen each record is still sent about nine times. With processors at 4% of a core and the first two changes, 300 simulated phones had not settled after 50 s.
