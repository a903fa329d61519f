# A road's present time, from fog boxes

## The problem

A box that had just timed 60 vehicles at 200 s still said 50 s. That is the right typical time, but a rider who leaves now meets the jam.
The rule and its figures are [at the end](#the-rules-of-070).

## How it reaches a reply

Only the last of these was built. The others were ruled out by reasoning.

| Way | Verdict |
| --- | --- |
| In the box's answer | The box is not asked when a phone is more confident, and it may have no typical answer for that hour and weather. |
| In the box's record | Each batch would be written to up to eight disks, and an old disk could bring it back. A dead box's record lasts for minutes. |
| A question starts the ask | Either the typical answer waits, or the first question on a quiet road gets nothing. The ask would be a hop too. |
| The box pushes it | A paused keeper cannot tell how long a packet has waited, so it could serve what was erased. |
| **The box tells the keepers, and they ask** | The age counts from the keeper's own ask, so no two clocks need agree. No question waits. |

That costs three small letters a keeper about every 3 s, whether or not anyone asks about the road. A box that times nothing sends nothing,
and a question in a zone with no such box costs one look-up in a dictionary at each hub. A copy of a hot zone carries the boxes' word beside its
ready replies, not in them, so a new batch remakes no reply.

Every reply is one byte longer. A `storm` of 80 devices and 2,400 questions gave the same replies before and after, at most a microsecond apart.
In one run on three real processes, a phone saw a threefold jam 0.3 s after the fifth vehicle, and lost it 7.0 s after the box was killed.

## The rule

A prototype had the box publish its delay over its own typical time. A box may have none, the jam itself moves it, and the rider is shown
the consensus, not the box's time. So the box gives seconds, and the asker compares them with the leg's time.

Constants were chosen on Aarhus's first three weeks, with `bench.model.now`'s functions and each row as three vehicles. Each line changes one thing.
The figures are the share of the typical time's error that goes: for all vehicles, and for those at 1.5 times or more.

| Rule | At once | 5 minutes ahead | False of all alarms, at 5 minutes |
| --- | --- | --- | --- |
| **As built** | 0.66%, 2.4% | 0.12%, 1.5% | 199 of 520 |
| Nothing is put down to chance | 0.82%, 3.0% | **−0.08%**, 1.9% | 324 of 786 |
| Twice as much of the road's variance is | 0.53%, 2.0% | 0.12%, 1.3% | 145 of 410 |
| A far level does not replace the earlier ones | 0.65%, 2.2% | 0.22%, 1.5% | 151 of 434 |
| Every batch has five | 0.45%, 1.9% | 0.17%, 1.3% | 141 of 394 |
| The first batch has three | 2.10%, 8.3% | 0.03%, 4.5% | 695 of 1,671 |

- **Replacing the earlier levels loses a little on this data.** It stays, since on a busy road five jammed vehicles would otherwise be lost among 24 earlier ones.
- **Later batches have three,** so any five vehicles in a row hold a whole batch. With fives, four of them could still be waiting.
- **The first has five.** Three gains more at once, but nothing five minutes on, and has over three times the false alarms.
  The price is that a road with no `now` yet may mix earlier vehicles into its first batch. Two at 50 s and then five at 150 s give about 100 s, and a sixth makes it 116 s.

## What the measurements do not show

- With each row as one vehicle, Aarhus never has five in 15 minutes, so nothing changes. Its rows are five-minute means of a median of three vehicles, and only a fifth of them were at hand.
- The benchmark's typical time is a plain median, not the network's consensus. Porto has only nine hours, so there it is over all hours, and part of the gain is merely the morning's rush.
- Porto was looked at once before the constants were chosen (0.71% at once). Aarhus's last week was not.
- The lab's simulator has no store, so its worlds have no `now`, and random fault schedules do not try it. `tests/deposits/test_now.py` tells its faults as stories.

## Hiding the last vehicle

A reader who knows two vehicles of a batch can work out the third from its level (959). Here it makes the best guess for each level, and is right within 15%.
Guessing blind gives 55% at a spread of 0.2, and 30% at 0.4. The last two columns are Porto's, from one or two runs.

| A batch's level | Timed, at 0.2 | At 0.4 | Error removed at once | False alarms at 5 minutes |
| --- | --- | --- | --- | --- |
| The mean on a grid of 0.1, as in 0.7.0 | 95% | 89% | 1.14% | 36 |
| A grid of 0.3 | 76% | 52% | 1.13% | 35 |
| Noise of up to 0.15, with no grid | 71% | 55% | 1.11% | 39 |
| Secret weights for the vehicles | 75% | 55% | 1.09% | 49 |
| One secret vehicle left out | 77% | 63% | 1.11% | 43 |
| The median | 83% | 66% | 1.18% | 63 |
| **Noise that grows with the batch's span, up to 0.2, and the grid** | 69% | 47% | 1.14% | 45 |

The wide grid and plain noise look as good on Porto, whose roads are wild. But they put a road whose vehicles all take 50 s anywhere from 43 to 58 s.

Noise alone broke the rule that a threefold jam shows by its fifth vehicle, since the batch that straddles its start was already 17% out.
So a lone batch of very different vehicles is now replaced by a steady one that follows it. With that, over three seeds, 1.09 to 1.11% of the error goes, with 40 to 45 false alarms.
Through the whole rule, where a replacement tells something too, the reader times 75, 69 and 64% at spreads of 0.2, 0.3 and 0.4. With no noise it times 95 to 98%.

## Buses

A box that timed a bus every five or ten minutes at three times the usual never had five in 15 minutes, so it said nothing. For buses the first batch now has three, and the window is 35 minutes.
That alone is not enough, since the three slow ones fall in one batch only a third of the time.

The figures are from `bench.model.now --buses` on Aarhus's last week, with each row as one bus. A planted jam makes three rows within half an hour take thrice their time. No constant was tuned.

| Rule | `now` is at least twice the typical time | Within 25% of the three | Median |
| --- | --- | --- | --- |
| Batches of three | 70% | 58% | 2.56 |
| **And the last three make a batch at once, if each is far above the level** | 96% | 95% | 2.97 |

Two other ways were ruled out by reasoning. A sliding mean gives each bus away by differences. To hold a slow bus back until two more have come would show, by the late batch, that just that one was slow.
As built, the trigger compares only with the public level and needs all three, so one long wait still changes nothing. But a slow bus may be in two batches.
The reader who knows all the others times it within 15% in up to 71% of cases, at a spread of 0.3. For a car that is 62%, and a blind guess gives 39%.

| With no planted jam | Alarms | False | Of the undelayed buses that had a `now` |
| --- | --- | --- | --- |
| Aarhus | 136 | 38 | 0.31% |
| Porto's taxis, as buses | 828 | 144 | 1.6% |

So false alarms are under 1% on Aarhus only as a share of ordinary traffic. As a share of alarms they are 28%, much as for cars. `now` itself, before a trip allows for chance, was 1.3 times the typical time for 5% of the undelayed buses
of the first three weeks, and twice that time for 0.3%. Neither set has a real bus in it.

On Porto the buses' rule removes 2.4% of the error, and the cars' 1.2%. It may suit cars too, but it raises their false alarms from 61 to 144.

## A vehicle's unit

Keepers cannot ask a unit that only dials out. So it tells its homes, about each second while it has a `now`, and they treat that as their own word.
It stamps each message with the hubs' clock as that home last gave it, and the home passes it on for 2.5 s from then. So a paused home revives nothing, and with the keeper's 7 s an erase is in force within 10 s.
A first design had the home echo its own clock, which took a reply and a class more.

`vehicle` is off by default, since `now` shows within seconds where a device has been, and no network can tell a van from a rider. A unit is then treated as a box is, and holds no trip back.
One bus seldom passes a road three times in half an hour. Pooling several units' single passes at a keeper would be of far more use, but each pass would be a raw observation.

## The rules of 0.7.0

| Step | Rule |
| --- | --- |
| Which vehicles | Newly stored ones that left the road in the last 15 minutes by the box's clock, and were not `paused` |
| Batches | The first needs five vehicles, and each later one three. A batch gives one *level*: its mean log time, in steps of 10%. Its slowest counts as at most 22% slower than the next, so one long wait does not show. |
| `now.seconds` | The mean of the levels, which fade over 15 minutes and weigh at most 24 vehicles. A level that differs from that by over 1.7 times replaces it, so a jam's start or end shows at once. |
| To the rider | The zone's keepers ask the box at each change and about every 3 s, and repeat its word for at most 7 s. No question waits for that. Of several boxes, the one with the latest batch speaks. |
| Its end | 15 minutes after the last batch, or 7 s after the box goes silent. An erase of any of its vehicles or a restart of the box ends it too, until five more have passed. |
| In a trip | A leg is multiplied by `now` over its typical time, less what chance could explain on a road of that spread. That fades with `age_ms`, and to nothing for a leg 30 minutes ahead. |

The gain on real traffic is small. These are shares of the typical time's error that it removes, if a box timed every road
(`python -m bench.model.now`). The second figure is for vehicles that took 1.5 times the typical time or more.

| Data | At once | 5 minutes ahead | 15 minutes ahead | False alarms at 5 minutes |
| --- | --- | --- | --- | --- |
| Porto's taxis, 39,161 legs | 1.1%, 2.9% | 0.6%, 1.7% | 0.3%, 0.7% | 14% |
| A fifth of Aarhus's five-minute means, each as three vehicles | 0.9%, 3.6% | 0.2%, 2.3% | 0.2%, 1.4% | 36% |

An alarm is a factor of 1.3 or more. It is false if the vehicle then took under 1.1 times the typical time.
