# Few heartbeats, in one cell of any size

## The problem

Each box sent 48 heartbeats a second or more, to a row and a column of a grid. An idle one moved 2.2 GB a day among 128, and 12.6 among 10,000.
Beyond 4,096 seats a heartbeat had one epoch, in pieces. Marks were Bloom filters and folded sets, which filled among thousands and then labelled healthy keepers.
With 60% dead, each box pinged 2,000 others a second.

## The design

- **16 neighbours that stay the same.** The list is shuffled round eight circles, and a hub's neighbours are next to it on each. Up to 40 hubs all are neighbours, as before.
- **About 8 heartbeats a second,** in turn to the neighbours that are present. Up to 16 hubs send as many as before, and 10,000 send 10.
- **A hub hurries** when it misses over a sixteenth of those that it has just heard, is blocked from five neighbours, or hears of another list. It then sends 24 a second, and each is answered.
- **Four epochs in each heartbeat,** each as its difference from the one before. A heartbeat too large for a packet goes in several, and is lost if one is.
- **Exact marks,** as bits or as a list of seats. Only the zones of a backlog are still a Bloom filter. It narrows the labels of keepers that are named exactly.
- **A hub with under two thirds searches its own 512 seats,** and pings up to 24 others a second at random.
- **The rule allows word 3 s.** `AWAITED_S` and `PASS_S` are 4 s, and `LISTEN_S` 6 s. Word that comes too late for presence still makes a receipt wait, and still ends the spell of a keeper that is passed over.

## One box, before and after

`bench.network.one_box`, one run each, uncompiled, on a shared machine. The figures before are 0.8.0's, from the same method, but its scripted boxes did not pull.
Those after include the pulls between keepers, and links made on demand.

| Boxes | 128 | 512 | 1,024 | 4,000 | 10,000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| GB a day, both ways | 2.2, **0.48** | 3.8, **0.64** | 6.0, **0.84** | 9.7, **1.8** | 12.6, **4.3** |
| Packets sent a second | 59, **17** | 60, **19** | 60, **19** | 66, **19** | 117, **35** |
| Simulator's price, ms a second | 6, **1.9** | 8, **2.2** | 10, **2.4** | 15, **3.4** | 20, **6.8** |
| Router's real ms a second while 5% flap | 2, **2.4** | 3, **3.0** | 4, **3.3** | 7, **4.3** | 15, **6.6** |
| Neighbours that are up | 115, **13** | 74, **12** | 84, **14** | 125, **14** | 211, **15** |
| Other links to boxes | 0, **9** | 136, **13** | 287, **14** | 1,336, **11** | 3,303, **12** |
| Handshakes a second while 5% flap | **0.00** | 0.1, **0.02** | **0.06** | **0.01** | **0.02** |
| Pings a second with 60% dead | 24, **49** | 114, **126** | 220, **128** | 816, **125** | 2,006, **138** |
| Longest turn as 30% more die, ms | 1, **2** | 1, **1** | 3, **1** | 26, **3** | 134, **7** |
| Router's memory, MB | 0.5, **0.3** | 1.4, **0.9** | 2.6, **1.5** | 10, **5.5** | 24, **13** |
| Directory, kB | 4 | 16 | 32 | 130 | 332 |
| List, kB | <1 | 1 | 2 | 9 | 22 |

The real times are not like for like, since 0.8.0 was compiled. All links are open within the first 30 s, after about 30 handshakes, where 10,000 boxes took 19 minutes.
At 512 the aim of 0.5 GB is missed. What is left is mostly the newest epoch, packets' headers and the pulls.

## How late word is

`bench.network.word` plays whole networks. Word is the time from an epoch's start until one hub has all the others in it, to the next 0.1 s.
Each figure is the worst of one run, of 6 to 15 s. Those before are from the code just before this change.

| Worst word, s | 20, before | 20 | 128, before | 128 | 512 | 2,048 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Calm | 0.3 | 0.4 | 0.5 | 1.5 | 1.8 | 1.9 |
| 60% die at once | 0.5 | 0.5 | 0.8 | 1.3 | 1.7 | 2.3 |
| Two groups, and one open pair | 0.5 | 0.5 | 2.8 | 1.0 | 1.1 | |
| Four groups in a chain of such pairs | 1.0 | 1.1 | 1.9 | 2.4 | | |
| 0.2 s more on each hop | 0.8 | 0.9 | 1.2 | 2.0 | 2.1 | |
| Still vouch after 60% die | All | All | All | All | All | 99.9% |
| GB a day in calm | 1.68 | 0.93 | 2.58 | 0.49 | 0.46 | 1.00 |

So word can take over 2 s, and the longer periods are needed. None took 3 s. Longer chains and slower links will, and nothing bounds them.
No whole network of 10,000 was played. Its rate is set so that word should take as long as among 2,048.
These cities have only 64 zones, so from 512 boxes on most keep none, and pull less than in the table above.

After a sixfold slowdown of 160 boxes with a twenty-fifth of a core each, spread over 10,240 seats, 67% were answered in the first 10 s and 99.5% in the next (`bench.network.slowdown`, one run).
While slow boxes still closed their links to the hubs that they missed, 320 boxes with no warm-up answered only 8% by then. That size was not played again.


## What was tried

| | Result |
| --- | --- |
| Partners that change each round, as the first model had | Not built. That model charged nothing for links. Each heartbeat to a new partner needs a handshake, or else a link to every hub. The fixed neighbours cost no handshakes at rest. |
| Sending in turn, and nothing else | Among 128 the worst word was 1.7 s in calm. Neighbours' turns can fall together, and leave a hub unheard from for most of a second. |
| A hub that has had no heartbeat for 0.25 s asks for one | 1.4 s, for 8% more heartbeats |
| Hurrying only for missed hubs | Across one open pair among 128, word took up to 4.2 s. Hubs that are never heard in time are not missed. |
| Also hurrying when blocked, and keeping a bridge while any neighbour's link is silent | 1.0 s among 100. The two were measured together. |
| No hurrying at all, among 100 | 2.0 s after 60% die. Across one pair 2.8 s, and 23% of pairs steer round each other. |
| Hurrying while lists differ | One schedule of 134 boxes had 3 late receipts, not 11. |
| Listening goes on while others fetch a list | It had none. Two lists in a row had left no epoch that agreed for 3 s, and receipts then waited 6 s more. The models have no clause for this. It is argued from the overlap of thirds, which does not depend on the list that the others hold. |
| Each epoch with all its marks, empty or not | 186 bytes a heartbeat among 100. Marks are now one optional part. |
| Large heartbeats on the link's stream | Not built. The stream repeats what was lost, so an old epoch could arrive as if new. |

## Wrong guesses

- That heartbeats were all of an idle box's bytes. Keepers pull from each fellow every 4 s, which was 11 of 21 packets a second among 128.
- That the periods were the only times which rested on word. Two thirds were taken to be heard within 1 s, and a hub was late after 0.75 s. Both now follow the size.
- That every absent hub is known when the search begins. An epoch that a cut interrupts now keeps its hubs present for a second longer than the rest, and the first round missed them.
- That 64 bits stood for every hub. That was so only while marks were folded.

## What it costs

- After a keeper dies or is passed over, a receipt comes 1 s later, at any size.
- From 41 to 128 boxes, two groups that one open pair joins must now find it, as larger ones had to. That takes up to 8 s, and a group of under a third then labels for 130 s.
- A dead box is steered round after 2.3 s among 512, and no longer 1.75 s.
- While blocks last, hubs hurry, and move about 2 GB a day.
- The bytes still grow with the list, since each heartbeat has a bit for every seat. Only [several cells](cells.md) end that.
