# The first days of a change

Its test has since been replaced by [a check of the result](checked-result.md). How many experts must say so is as below.

## The problem

Three commuters took 120 s, and 70 s once the school holidays began. For four to six days they were answered with 120 s and no label, though each device held two or three trips that said otherwise.
A market day was the same until its fourth date. A change needs four dates before it is followed, and that is right, since earlier trips are then dropped. A label needs less.

## The options

| Option | Verdict |
| --- | --- |
| Follow a change after two dates | Two bad days would cost a road its history, and two trips cannot be published. Not built. |
| Label after one odd date | On a phone the label would tell of one trip, and every accident would label the next days. Not built. |
| Let the keeper find it in the figures | Three new trips hardly move the figures of 48. Not built. |
| **The device says on which days of the week its last two dates stand out** | Chosen. |

At each step the device takes its last 20 dates that count, each by its median. The last two *stand out* if both lie a quarter from the others' median, on one side, and by two deviations.
There must be seven others, of which at most a fifth are like them. If they are within a week of each other, `unsettled` has every day. Otherwise the same is asked of each weekday's last two dates.
The keeper labels if two of those heard, or a third of them, name the question's day.

**Promise 3.** The mask moves only with a step, needs two dates, and says neither how far nor which way. A weekday's bit shows that the rider drove on two such days, which `weekdays` shows from three.

## What it gains and costs

These are the shares of answers that were over a fifth out with no label, on each day of a change, for three riders with a spread of 0.08. A third of the roads make a step on each day.

| | Day 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Holidays, before | 100% | 100% | 100% | 94% | 61% | 28% | 0 |
| After | 100% | 100% | 67% | 33% | 0 | 0 | 0 |
| A third slower, before | 100% | 100% | 100% | 100% | 94% | 61% | 28% |
| After | 100% | 100% | 67% | 33% | 6% | 6% | 6% |
| After a long lull, before and after | 100% | 100% | 67% | 33% | 0 | 0 | 0 |

The third market day went from 100% to none. What is left is [limit 2121](bugs/2121-first-dates-of-a-change.md) and [bug 2160](bugs/2160-later-dates-of-a-change.md). With a spread of 0.2, a change by a third hardly stands out, and gains little.

No time changes, and no answer is lost. An estimate is one byte longer. These are the shares labelled by `python -m bench.model.dates`:

| Rule | `rush-hour` | Aarhus, dealt | Aarhus, one box |
| --- | ---: | ---: | ---: |
| Before | 0.36% | 0.04% | 0.05% |
| Two other dates are enough, however many are alike | 1.67% | 2.05% | 1.60% |
| The same, with 30% and 2.7 deviations | 0.99% | 1.13% | 0.88% |
| Five others, a fifth alike | 0.75% | 0.53% | 0.59% |
| **Seven others, and the two within a week** | 0.54% | 0.21% | 0.53% |

Aarhus's month has no holidays, and its labels fell on wrong answers little more often than chance would have it. So there they are a cost.

## How many must say so

At first it was a third of those heard. The table above hid what that costs, since all of a road's riders there make their steps on the same days.
Here each has steps of their own, on 60 roads. The rule was chosen on seed 71, and these are of seed 2441. Each cell has the share that was over a fifth out with no label, on days 3, 4, 5 and 6.

| Riders | Spread | From 120 s to | A third | **Two, or a third** | Any one | A third, with the bit sent between steps |
| ---: | ---: | ---: | --- | --- | --- | --- |
| 3 | 0.08 | 70 | 33, 3, 0, 0 | The same | The same | 0, 0, 0, 0 |
| 6 | 0.08 | 70 | 42, 5, 0, 0 | The same | 13, 0, 0, 0 | 0, 0, 0, 0 |
| 16 | 0.08 | 70 | 43, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 6, on four days in five | 0.2 | 70 | 88, 68, 62, 38 | The same | 60, 38, 22, 17 | 48, 45, 45, 47 |
| 16, likewise | 0.2 | 70 | 100, 97, 82, 45 | 57, 25, 15, 7 | 25, 3, 5, 0 | 78, 65, 73, 50 |
| 16, likewise | 0.12 | 170 | 100, 97, 83, 55 | 52, 10, 2, 2 | 23, 3, 0, 0 | 67, 47, 65, 52 |
| *Labelled before the change, at worst* | | | 0 | 0 | 9.8% | 0.2% |
| *Labelled in `rush-hour`* | | | 0.50% | 0.57% | 1.77% | |
| *In Aarhus, dealt to 8 a road* | | | 0.32% | 0.32% | 0.43% | |

On seed 71 the chosen rule labelled 0.8% before the change, at worst. A quarter, a fifth and an eighth of those heard each labelled more in `rush-hour`, and only an eighth gained as much among 16.

## What failed

- Raising the distance was the obvious way to fewer labels. But with a spread of 0.2 it lost most of the gain. Asking for seven other dates lost none.
- Comparing also with the last ten dates, whether they count or not, helped only at the end of a lull with a spread of 0.2. It more than doubled a lone rider's needless labels at that spread, from 0.3 to 0.7%.
