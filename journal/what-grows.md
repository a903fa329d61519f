# What grows with the city, in one cell

## The problem

No whole network of over 1,024 boxes had run since [heartbeats](few-heartbeats.md), [links](links-on-demand.md) and [receipts](givers.md) were redesigned.
All runs below are single and compiled, on a 32-core AMD EPYC that other work kept full. So they are short, and several were stopped.

## What was found

| What grew | Before | Now |
| --- | --- | --- |
| Each wipe revokes a key, and every keeper unpacked all its records to find that key's. | 75 ms a box on real sockets, with 50 phones to a box. 40 ms for 6,300 records alone. | It searches their bytes: 2 ms for those records. |
| Every box pinged an absent seed, and any absent box while few were missing. Whoever has an answer dials. | 47 pings a second at one box among 96, and twice that at a seed | At most 1,024 boxes look for one, and its neighbours. |
| Each coming or going rebuilt and hashed that hub's whole history. | 37 ms for 1,000 changes, after 100 s of them | 6.6 ms, with the last 8 stays kept. The second record of them is gone. |
| Each hub kept a second copy of all addresses, to find the new ones. | Over 1 MB among 10,000, by arithmetic | The directory marks them. |
| The checker looked at every box and shelf whenever a box returned, so large runs left receipts unchecked. | A slice of 160 boxes took 36 s. | 7 s. Counts of due and late receipts were the same there, and in 16 fault schedules. |
| The merge tried every phone for each alias in boxes' records. | The run of 10,000 was stopped before it was written. | Phones' records are read first. |
| Each part of a world searched the map for every place of work. | Over five minutes for a city on the whole map | 24 s a part |

## Simulated, with processors

`bench.network.city --formed` gives each box every address at its first start. Forming 2,000 through four seeds had cost about 70 core-seconds a second, and after 10 s they heard 1,143 each.
The worlds are the start of `metropolis`, at two legs a second for each box. Only trips from 07:00 to 08:59 in the last two to four weeks were kept, so 8% of questions have no answer.
Phones joined at 0.12 a second for each box, and all boxes stayed steady meanwhile. No questions were asked then. Neither run had a surge, nor the first three changes above.

| | 2,000 boxes, seed 9101 | 10,000 boxes, seed 9102 |
| --- | ---: | ---: |
| Phones | 6,000 | 30,000 |
| Played | 90 s, with the district's outage moved to 36-54 s | 36 s, with no outage |
| Wipes | 25 | 20 |
| Fleet share; its worst 5 s | 99.95%; 99.75% | **Not checked** |
| Answered, of all but the `unknown` | | 99.8% of 663,653 |
| Answers with a label | 2.5% | 0.7% |
| Broken promises | None | **Not checked** |
| A box's price, ms a second | 5 to 13 | 11 to 18 |
| It sends, kB a second | 11 to 32 | 31 to 57 |
| Busiest box, ms a second | 377 | 716, which was not traced |

**60% of 4,000 boxes died at once** (`--kill 0.6 2`, `rush-hour`, seed 9501). All 1,600 that were left stayed steady, and 1,530 (95.6%) could vouch in all their zones for the 13 s that were watched.
That run was stopped before its answers were checked.

A simulation of 10,000 takes about 15 cores for 10 to 20 s a second, and 45 GB. Its shards move in step, so they need cores of their own.

## Real sockets

| Packed boxes | Cores | Forming |
| ---: | ---: | --- |
| 1,200 | 15 | In 37 s. They then idled on 3.5 cores. |
| 2,000 | 14 | **Not in 70 s.** All stayed 0.5 to 0.9 s behind, and half of the time went on comings and goings. |
| 2,000, with that made cheaper | 15 | **Not in 80 s.** It was still 40%, of which 25 points were the garbage collector's. |

2,000 idle boxes would fit in 7 cores. So this is a collapse that keeps itself up, like [bug 902](bugs/902-collapsed-network-stays-down.md):
slow hops make word late, hundreds of hubs then come and go at each tick, and recording that keeps the hops slow.

This plays an audit of them:

```sh
hivewise lab generate metropolis-no-surge world --devices 2400 --fog 2000 --segments 8000 --rate 400 --seconds 120 --seed 9302
python -m bench.audit.cuts world
hivewise lab replay world --out run --processes 16 --hub-processes 15 --phones-over 4 --settle 200
hivewise lab check run
```

### 2,000 boxes again

Each row is one run on 15 cores, and adds to the one before unless it says otherwise. Shares are of the boxes' time, by `perf`. They idle on 5.5 cores.

| Change | All are heard after | That work, while swamped |
| --- | ---: | --- |
| None | Never | Comings and goings, 40% |
| Each hub's stays are one list, changed in place. Sets of seats are read a word at a time. | 90 s | 11 to 15%, in waits for memory |
| The directory is searched for seeds only when their records change. | Not timed alone | It had been 7 to 11% while forming, and left the profile. |
| The times lie in rows, by turn and seat. **This is shipped.** | 75 and 70 s | 5% |
| Taken back: on a list of over 512, a box that is behind pings a quarter as many. | 65 s | The collapse below was the same. |

The shipped changes alter no behaviour: 12 schedules from 20000, with `--sleep --most-boxes 48`, gave the same replies, visits and receipts, byte for byte.
Recording changes as sets, and working out a hub's stays when asked, was not built. It needs five minutes of sets to give the same answers, and a cache for the questions' path.

| Audit | Fleet share | Late receipts; boxes late to be ready | What happened |
| --- | ---: | ---: | --- |
| 2,000, with the lists alone | 21% | 3,716; 39 | Swamped from about the partition's end, at 30 s, to the last |
| 2,000, with rows and fewer pings | 23% | 1,713; 26 | The same |
| 2,000 as shipped, with no cuts | 52% | 77; 7 | Swamped twice, and caught up within 15 s. Then swamped from the district's return to the last. |
| **1,000 as shipped,** seed 9303 | 97.9% | None | Formed in 20 s. Short of time only as the partition ended, when the worst 5 s had 67%. **No promise broke.** |
| **2,000 as shipped, on 32 cores** | 96.2% | None | Formed in 45 s. Up to 108 ms behind as the partition ended, when the worst 5 s had 47%, and caught up within 10 s. 36% of good answers were labelled. **No promise broke.** Durability was not checked. |

**So 2,000 pass the audit on 32 cores, but not on 15.** 1,000 pass on 15. In none was a reply late, missing or wrong, or a label missing, but few answers were vouched for once they were swamped.
No one function then leads the profile. The faults never pause in these two minutes, with a wipe every 1.6 s, so they do not show whether it would recover in calm.

Revocations took up to 14%. Two hubs that have taken them in different orders, and each lack one, swap the whole series. That was read from the code, and is not mended.

## Wrong guesses

- That comings and goings were all that kept the collapse up. And then that pings were most of its packets: with fewer pings there were 8% fewer.

- That a field for a part of each record's seal would be free. It broke a test's bound on memory, and the bytes were there to search anyway.
- That an idle box costs the 9 ms a second that the rehearsal showed. With ten times the boxes to a process it cost 3.
