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

## How late word is

`bench.network.word` plays whole networks. Word is the time from an epoch's start until one hub has all the others in it, to the next 0.1 s.


## What was tried

| | Result |
| --- | --- |
| Partners that change each round, as the first model had | Not built. That model charged nothing for links. Each heartbeat to a new partner needs a handshake, or else a link to every hub. The fixed neighbours cost no handshakes at rest. |
| Sending in turn, and nothing else | Among 128 the worst word was 1.7 s in calm. Neighbours' turns can fall together, and leave a hub unheard from for most of a second. |
| A hub that has had no heartbeat for 0.25 s asks for one | 1.4 s, for 8% more heartbeats |
| Hurrying only for missed hubs | Across one open pair among 128, word took up to 4.2 s. Hubs that are never heard in time are not missed. |
| Also hurrying when blocked, and keeping a bridge while any neighbour's link is silent | 1.0 s among 100. The two were measured together. |
| Each epoch with all its marks, empty or not | 186 bytes a heartbeat among 100. Marks are now one optional part. |
| Large heartbeats on the link's stream | Not built. The stream repeats what was lost, so an old epoch could arrive as if new. |

## Wrong guesses

- That heartbeats were all of an idle box's bytes. Keepers pull from each fellow every 4 s, which was 11 of 21 packets a second among 128.
- That the periods were the only times which rested on word. Two thirds were taken to be heard within 1 s, and a hub was late after 0.75 s. Both now follow the size.
- That 64 bits stood for every hub. That was so only while marks were folded.

## What it costs

- After a keeper dies or is passed over, a receipt comes 1 s later, at any size.
- From 41 to 128 boxes, two groups that one open pair joins must now find it, as larger ones had to. That takes up to 8 s, and a group of under a third then labels for 130 s.
- A dead box is steered round after 2.3 s among 512, and no longer 1.75 s.
- While blocks last, hubs hurry, and move about 2 GB a day.
- The bytes still grow with the list, since each heartbeat has a bit for every seat. Only [several cells](cells.md) end that.
