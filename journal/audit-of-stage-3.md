# An audit of repeats, notices, heirs, shortcuts and transit

A tester who wrote none of the third stage drilled it on real processes, and used its commands from the manual.
Nine drills with 641,417 questions showed no lost deposit or notice, no replaced answer and no missing label. The commands showed four bugs, which are fixed.

## The promises

| Promise | Verdict |
| --- | --- |
| From 10 s after a receipt or a revocation, no entry or keeper shows or pools what it replaced | Held, with hot roads, full boxes and cuts between boxes |
| An unlabelled reply is within 10% of each offer that counts, whichever box a phone asks first | Held. In the drill of cuts, the askers mostly used four boxes at a time. |
| So it is beside a box that is too busy for a new expert | Held, with that box starved for 4, 7, 10 and 20 s |
| Riders have a notice a second after its receipt, or three while boxes are full, and until its end | Held in 70,442 replies about 696 notices and clearings, some given at two boxes at once |
| A notice outlasts its box's revocation and wiping, and a power cut. An old disk brings back none. | Held, with clocks up to 7 hours apart |
| A phone cannot give a notice | Held over HTTP |
| `trip`, `also_at`, `arrive_by` and the export count a notice only before `until` | Held at 7 departures, 15 arrivals and 7 exports |
| Deposits outlast boxes that are wiped as the list changes | Held. After each of three such lists, all of about 2,470 answers were on four disks, and the best were served. |
| Phones of 0.8.0 go on working, and label a road that has a notice | Held. One also took an edition with tram tracks. |
| What 0.8.0 erased stays out after an erase of everything | Held in six histories of seven. The other is [bug 2560](bugs/2560-resent-after-an-earlier-erase-of-everything.md). |
| `feed` names a broken feed, and loses and doubles no row when it or its box is killed | Held against a server with seven kinds of fault |
| Files that are fed again store nothing more | Held, but they could stop all later ones: [bug 2563](bugs/2563-a-conflict-stops-every-later-feed.md) |
| `arrivals` says when a vehicle will come | Broken by [a rest at the first stop](bugs/2561-a-rest-at-the-first-stop.md), and by [frequencies](bugs/2562-trips-that-run-at-a-frequency.md) |
| A reply within its deadline | 109 were late, all in one drill. Each time the asking process had itself stalled for longer. |

## The runs

All are `bench.audit.drill`, on city links. With `--notices` an operator gives and clears notices throughout, each with a factor of its own, and replies are held to that history.

| Seed | Boxes | Ordeals | Questions |
| --- | --- | --- | ---: |
| 701 | 7 | Notices and wrong clocks, erases, crashes, old disks, killed merges, two blackouts. Its cut never began, for want of phones. | 36,229 |
| 702 | 15 to 18 | Notices, and three times `wiped_heirs` | 32,896 |
| 703 | 12 | A partial cut, a cut of one way, short cuts, a long one, and two at once | 159,787 |
| 704 | 8, of capacity 60 | Notices, every kind of withdrawal, revocations and busy starts. Half of the questions were refused as `busy`. | 67,261 |
| 705 | 9 | Notices and wrong clocks, two cuts, old disks, amnesia, a blackout with bad disks | 64,517 |
| 706 | 7, from 0.8.0 | A killed upgrade that leaves the phones behind, erases, crashes, a cut | 91,065 |
| 707 | 8 | `behind_a_busy_box` | 33,660 |
| 708 | 9 | `leave_notices`, old disks, wrong clocks, a power cut. It was stopped before its last look at disks and logs. | 39,900 |
| 709 | 8 | Notices, revocations, withdrawals in a cut. It was stopped about 190 s into that cut of 220 s. | 116,102 |

The first two ran at `1d6808e5`, and the others at `ddb7f85b`.

## Seen, and left as it is

- Near the end of a slow notice, `arrive_by` may choose an early departure through the delay, though a later one would miss it. It is on time, but with a factor of 30 it left 25 minutes too soon.
- `arrivals` lists a trip that the feed marks as cancelled, if a vehicle still names it.
- `arrivals` does not hold a vehicle to a wait that the timetable gives it on the way. Where the network had learned that hop with no wait, one of 10 minutes made the time 7 minutes early.

## Wrong guesses

- One reply showed a notice 1.8 s after it was replaced. Its boxes were full, when the manual allows 3 s. The check had taken the reason `notice` for no other label, but that reason hides a repeat's.

## Not checked

Mobile links, TCP, volunteers, more than 18 boxes, and so the cap on an entry's repeats. The busy box was starved of processor time, and had no crowd of callers. Nothing showed whether its door was shut.
`arrivals` and `feed` were tried only on a map of stops.
