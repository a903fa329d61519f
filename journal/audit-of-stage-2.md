# An audit of givers, packed tables and links on demand

A tester who wrote none of the second stage drilled it on real processes, with uneven questions and sleeping phones.
No run showed a lost deposit, a revived erase, a missing label, a second visit, or an erased figure left in a keeper's files.

## The promises

| Promise | Verdict |
| --- | --- |
| A deposit with a receipt outlasts kills, cuts, old and empty disks, and new lists | Held. At each count, every one was on two disks or more. |
| From 10 s after a receipt, nothing that it replaced is shown or pooled | Held |
| An unlabelled reply is within 10% of each offer that counts | Held |
| A keeper stores no phone's name, and deletes withdrawn figures within a minute, on a full disk too | Held |
| Boxes keep the deposits of 0.8.0 through the upgrade, and its phones go on working | Held, with each box killed three times as it first started |
| A receipt comes in 10 s while all boxes run | Held |
| An acknowledged observation survives a kill | Held. No power was cut. |
| No node is visited twice, and no query has too many hops | Held in every path, and in the 39,189 visits of the replay |
| One reply, with its node's tags | Held |
| A reply within its deadline, and a start within 5 s | Not judged. The machine was crowded, and the drill's own search of the disks stalls it. |

## The runs

All but the replay are `bench.audit.drill`, whose new ordeals are in `bench/audit/keeping.py`. Every drill has four phones that deposit about 580 answers each and never run again.

| Boxes | Ordeals beside those phones | Questions |
| --- | --- | ---: |
| 7 | Killed merges, a cut, pauses, old disks, two full disks, a blackout | 43,824 |
| 8 | Every kind of withdrawal, two cuts, a retirement, amnesia, a blackout with bad disks | 37,682 |
| 6, from 0.8.0 | A killed upgrade, killed merges, a cut, pauses, old disks, a blackout | 33,404 |
| 5, from 0.8.0 | A killed upgrade with two disks full | 17,944 |
| 6, from 0.8.0 | A killed upgrade, killed merges, and then two full disks | 20,771 |
| 16 to 22, from 0.8.0, twice | A killed upgrade, killed merges, growth and a retirement | 56,709 |
| 14 to 22, three times | Growth one at a time and in a leap, a retirement, cuts and lost disks | 97,151 |
| 48 | A partial cut, cuts of one way and both, killed merges, old disks, a retirement | 43,695 |
| 56, `lab replay` with 74 phones | Kills, restores, wipes, pauses, a block, a partition and erases | 19,500 |

## What it costs

- **Each added box brings about 4 s of refusals** in the zones that move, since their new keepers are asked before they have merged.
  That was 15% of all questions for the 15th box, and about 45% for a leap from 17 to 22. No earlier release was measured. It is [bug 2341](bugs/2341-refusals-while-a-zone-moves.md).
- **A zone that moves is refused if half of its new keepers lose their disks before they are whole,** though all its former keepers are sound.
  Five of 16 boxes were wiped as `--boxes-upgraded` went out, and 8 zones of 24 were refused for as long as we watched, with their deposits on four to eight disks.
  That is the rule for whole tables: the lost disks may have confirmed an erase. `status` asks for `ca lost`, which can give those deposits up. It is [bug 2340](bugs/2340-a-moving-zone-loses-half-its-heirs.md).

## Wrong guesses

- That the second was a stalled handover. The count of lost disks had left out the new keepers.
- One answer seemed to have a version that its box never offered. It came from a run that was killed before the drill had asked for its offers.

## Not checked

Power cuts, wrong clocks, mobile links, TCP, and paths slow enough that only a plea gets through. Files were searched for model versions, so freed blocks were not.
