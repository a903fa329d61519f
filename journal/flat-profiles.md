# Small savings in a hub, a long trip and `observe`

A hub's repeat takes 17% fewer instructions, and a box's import 18% less processor time. **None of the four targets is shown to hold.**
Each profile is flat, so what remains needs other messages or another way to commit.

All times are from two cores of an overloaded machine, where one build's runs differ by up to 1.6 times. Only the counts are exact.
Twelve small schedules sent the same messages at the same times before and after, and an import gave the same answers.

## The limits

| | Limit | How | 0.8.0 | Before | After | Target |
| --- | ---: | --- | --- | --- | --- | --- |
| A warm hub, µs an answer | 5.5 to 7.2 | `bench/roof.c` | | 18.1, 19.4 | 19.1, 20.0 | |
| NATS in the same runs | | | | 39.7, 40.4 | 37.9, 33.0 | Twice the hub's |
| A cold hub, µs | 5.5 to 7.2 | The same | 30.4, 42.8 | 24.9, 40.7 | 34.4, 31.9 | 1.7 times 0.8.0's speed |
| A trip of 500 legs, the phone's ms | About 15 | An estimate | 55, 55 | 55, 78 | 48, 47 | 2.5 times |
| Its wait, ms | | | 73, 69 | 74, 113 | 70, 68 | |
| One row, the node's ms | 0.8 to 2 | Seven synced appends | 7.3 | 7.9 | 6.5 | 3 times |
| Its wait, ms | 5 to 24 | The same, on this busy disk | 12 | 20 | 10 | |

The hub is `python -m bench.hub --flat-out --seconds 2 --crowds 3`, with the builds in turn. Its senders shared one core and were often the limit, so its rates mean little.
The trip and the row are as in `bench/interfaces/probe.py`, with one start of each build. "After" still had the split that [failed](#what-failed).

## What each change gained

| Change | Alone |
| --- | --- |
| A repeat makes no interpreted call for its time held or its context, and a question's zone is looked up once | 25,100 instructions became 20,700, from `on_question` to the link, by callgrind |
| `coarse.py`, `rhythm.py` and `threes.py` are compiled | 60,000 bus rows into a box's store took 20.7 s, and now 16.9 s, in one pair of runs |
| The search for long integers starts from one known byte | 2.8 ms became 1.1 ms for 400 kB. It was 9% of a long trip at the phone. |
| A route's open legs are not rebuilt for each packet of replies | Not measured apart |
| The pace of two legs is found with no generator | 11,300 calls became 9,600, for one of 300 scattered rows |

## What stops each

- **A warm hub.** The kernel takes 31%, and the cipher with its session 12%. Finding the cached reply is 11%, nearly all in its own loads and one dictionary. Finding the zone is 4%.
- **A cold hub.** The 9% of questions that miss take a third of its time. Decoding each deposit's answers and head is 8%, and collection 5%.
- **A long trip.** It asks about each leg at two paces and for two hours, and each context costs the phone a request, an outcome and a reply. To ask fewer would change the messages. The box spends 29% of its part on deflating.
- **One row.** A commit makes seven syncs and two truncations, for [the journal and its spare](commits.md). A phone also finds the journeys of the nearby hours again, which was a quarter of its time after 300 old rows.

## What grows in an import

With 122,544 bus rows on 3,253 roads, a compiled box took 78 s before these changes. A call of 2,000 rows took 0.5 s at first, about 1.2 s in the middle, and 1.8 s at the end.
A call reads every cell of each road that it touches, for the coarse answers, and a road has up to 192 cells in a mode. That was a quarter of the late calls, and it stops growing once the hours are filled.
Sorting the file of records was 6%, and grows with the deposits. Larger stores were not tried. Exits take 15%, since a call of up to 2,000 rows is joined to twice as many earlier ones.

## What failed

A crowded hub decodes each repeat to add its gap, which costs 15,000 instructions more. Splitting the bytes into fields saved only 1,100 of those, and was taken out.
The gap's place could be noted when the reply is cached. That was not tried.
