# Fields that link zones

These figures are with the ends of trips on offer. Phones now [withhold them](trip-ends.md), and that
entry's aim supersedes the target of 2% below.

## The problem

An alias that differs from zone to zone is no use if something else stays the same all along a
commute. Four things did: the version, the exact count, the day of the last trip (through fading),
and the device's prior. Leaving a field out of the reply does not help, since the count follows from
entropy and variance. So each is coarsened before anything is computed from it.

## The attack

`bench/privacy/linking.py` puts 200 commuters on a grid and shows an observer every context's answer. It
joins the pieces with a classifier trained on three other cities, using their shape on the map and
every field. It is also handed each device's rounded prior, and is credited with its best threshold.
Riders linked from home to work, over 20 cities (`--seed 31 --cities 20`):

| The observer reads | Riders alike but for their number of trips | Each with their own pace, steadiness and last day |
| --- | --- | --- |
| A lasting name | 20.9% | 17.7% |
| Every field, and an exact count | 7.1% | 11.3% |
| **Every field** | 1.4% (3.0% in the worst city) | 3.2% (5.5%) |
| The map alone | 0.2% | 0.7% |

## The choices

| Field | Options | Chosen, and why |
| --- | --- | --- |
| Version | A counter for each zone, or a keyed hash | The hash of the context's figures. It needs no state but the key, and has no order. |
| Count | A grid that all share, or noise | The grid, doubling. Noise for each context averages out over a zone's roads, and any noise makes routing pick worse experts. |
| Faded weight | Its own grid, or folded into the count | Folded in, and only beyond a factor of 1.6. Two grids whose edges interleave are one grid twice as fine. |
| Last day | Each device's own age, or periods that all share | Shared periods of 14 days. Otherwise the night on which confidence drops names the rider. |
| Prior | One for all, or a grid | A grid of 41%. With one for all, intervals covered 94% on steady roads and 50% on wild ones. |

Only the chosen options were built, but for the last. Coarse counts raise the error on `rush-hour`
from 9.3 to 9.5%, and leave it as hard: a random device that knows the segment is good for 11% of
questions, as before. A step of 3 may now change no figure at all.

## A reader who keeps asking

That observer looks once, and sees no network. `bench/privacy/reader.py` puts the riders of the second
column on a simulated one, polls at 100 questions a second, and adds one kind of clue at a time. With
24 boxes, over four cities after one for training (`--seed 51`):

| The reader adds | Before | With a lease for each zone, and the expert's home left out of `path` |
| --- | --- | --- |
| Nothing | 3.5% | 3.6% |
| `age_ms` | 7.8% (13.2% with 3 boxes, on other seeds) | 3.6% |
| `path` and `vouched_by` | 5.6% | 5.4% |
| Waits, with 0 to 20 ms more on each phone's link | 3.4% | 3.8% |
| Steps over 3 working days | 7.2% | 7.8% |
| Steps over 20 | 12.8% | 13.0% |
| One loss of signal | 12.6% | 12.5% |

- **Leases.** One ask renewed all of an expert's answers at a keeper, so two of its aliases had been
  confirmed at the same millisecond. On real nodes, 0.3 s after a question in one zone, the same phone's
  answer in another had an `age_ms` of 302, and a stranger's 0. Rounding the age would not do, since the
  wait also tells a repeat from an ask. A lease for each zone cost 0.05 points of good share, 3 ms at the
  median and 6% more bytes from phones (simulated `rush-hour`, 1,000 devices, 20,000 a second, 6 s).
- **Homes.** A keeper that asked through the expert's home named it, and a home keeps zones where the
  rider drives. Leaving it out gains almost nothing among 24 boxes, where spans are wide. We expect more
  among thousands, and have not measured that. Dropping the hop from the reply altogether taught the
  tables that a detour is free, and a test of hubs that return failed on 3 seeds of 10. So a
  blank stands for it.
- **Keepers.** A keeper hands a query to a fellow that the expert is linked to, and `vouched_by` names
  that one. With `Consulting.out_of_reach` always returning None, this clue adds nothing (3.1%, against
  5.9%). On the same `rush-hour` the good share then goes from 99.99 to 99.97%, p99 from 202 to 216 ms,
  and asks that go straight to the expert from 94 to 42%. The hand-over stays, since a loss of signal
  tells the same reader twice as much.
- **Ties.** We expected that ranking equal offers alike in every zone would help the reader. It does not:
  3.5%, against 3.4% with a draw for each zone, over 12 cities.
- **Own status and metrics** name only the reader's hubs.

## What is left

The target of 2% holds only for one look at riders who are alike.

- A rider who is slower or steadier than others is so in every zone. That is the answer itself.
- A phone that goes offline is missed in all its zones at once: on real nodes, within 0.3 s. An answer
  must name its expert and be at most a second old, so routing cannot hide that. Staggering
  the return would hide half of an event that the other half gives away.
- Steps must come out within 20 minutes of one trip's end. Steps of a different size in each zone would
  slow this reader without stopping it, and [leave trips waiting that are due on offer](bugs/88-what-a-reader-works-out.md).
- Even a lasting name links only 18%, since other riders answer for the rest of the homes and offices.
  A sparser town would be worse.
- These are two observers' results, not a bound.

## The grids of 0.7.0

Every field is computed from rounded values. At a spread of 0.2, the time's grid is 32% wide from 3
trips, 16% from 6 and so on; it is finer where trips agree, down to 1%. So with few, varied trips
`seconds` can be 17% from their median. The deviation's grid is 100% from 3 trips, 41% from 6 and so
on. The last trip's date is rounded to 14 days, and the device's usual spread to 41%. The odds of a
stop are rounded to 41% too, and its wait to between 3% and 65%, by the number and spread of the waits.
Where only two trips kept moving, their time has the 32% grid.
