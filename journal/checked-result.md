# Checking what each day and turn is served

## The problem

A device parted its trips by day of the week, then by turn on the usual days, then by changes of the road. Each rule was tested alone, and a difference that none of them proved counted as none.
An independent tester found four ways to mix them that gave a time over twice too long or too short, with no label (bugs 3157 to 3160).

## The options

| Option | Verdict |
| --- | --- |
| Figures for each day and turn together | They rest on fewer trips, and give more away by difference. Not built. |
| A rule for each of the four mixes | The next mix would need another. Not built. |
| **Compare the latest dates with what they would be given** | Chosen. It replaces both tests of [the earlier rule](unsettled.md). |

At each step, each exit's dates are compared with the median of the trips that they would be served from. A run of two or more of the latest dates, all a quarter off to one side, is doubted if it lies beyond chance.
Chance is 2.5 times the mean change between dates, and less for a longer run. The change is taken from week to week or from day to day, whichever is smaller: a market widens the one, and works the other.
The run may be of one weekday, or of the road's last dates, which doubts every day.

Three things that the check cannot see are said outright. A day that is known to differ may have no figures. A day's trips may have taken a turn that the usual days do not name. And where days differ, some may never have been driven.

**Promise 3.** Only labels were added, and they move only at a step. None rests on fewer than two dates.

## What it gains and costs

`python -m bench.model.mixes` makes 3,000 roads, each with a market, a turn's queue and past works at even odds, and one to six riders. *Wrong* is over half out with no label.
The rule was shaped on roads 0 to 499 and 1,000 to 1,399.

| Effects on a road | 0 | 1 | 2 | 3 |
| --- | ---: | ---: | ---: | ---: |
| Wrong in 0.9.0 | 0 | 1.39% | 8.18% | 13.29% |
| **Wrong now** | 0 | 0.15% | 0.93% | 2.93% |
| Right but labelled in 0.9.0 | 0 | 10.1% | 19.2% | 24.1% |
| **Right but labelled now** | 0 | 11.7% | 24.4% | 30.7% |

What is left is [bug 3380](bugs/3380-mixed-roads-still-wrong.md). These are the shares labelled by `python -m bench.model.dates`, where the three cities' errors did not move:

| | 0.9.0 | Now |
| --- | ---: | ---: |
| `rush-hour` | 0.61% | 0.78% |
| Aarhus, dealt | 0.21% | 0.43% |
| Aarhus, one box | 0.53% | 0.35% |
| No change, three riders with a spread of 0.2 | 1.93% | 0.78% |
| A market in its weeks 6 to 12, likewise | 1.90% | 4.10% |

Learning takes about 12% more processor time, uncompiled. On a road with a market, the error in weeks 6 to 12 rises by up to 0.3 points, since some figures wait longer ([bug 3166](bugs/3166-day-one-trip-from-turn.md)).

## What failed

These are the shares that were wrong with two and with three effects, on the first 500 roads.

| Rule | Two | Three |
| --- | ---: | ---: |
| Check each weekday by each exit, and keep the old test for a change | 5.06% | 6.70% |
| Replace that test too, and doubt a day of another exit | 0.65% | 4.59% |
| Also check each exit's last dates alone | 0.32% | 4.06% |

- The old test for a change passed over the end of works, since over a fifth of the earlier dates were like the new ones.
- A keeper at first ignored the doubt of any expert with stops, if another bore the consensus out. On 400 new roads that left 1.08% wrong with one effect, where there is now none.
  It now ignores only one who has grouped days that another tells apart.
