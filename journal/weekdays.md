# Days of the week

## The problem

A shopping street took 150 s on Saturdays and 60 s on Sundays, and Sunday was answered with 148 s and no label. A market on Wednesdays looked like a red light on every day.

## The options

| Option | Verdict |
| --- | --- |
| Seven kinds of day in the context | There are [no slots](keys.md), and every context would have a fifth of the trips. Not built. |
| The whole, and each odd day beside it, as for [turns](turns.md) | The whole less its parts can be one trip, and the usual days need figures too. Not built. |
| Each device names all its days | That pattern is the same under each of a rider's aliases. Not built. |
| The day's time in the consensus only, with a label if the reply's own differs | Built first. It labelled every market day, which is 20% of that road's answers, and its routes. |
| **The usual days as the estimate, up to two groups of odd days beside it, and the date's figures in the reply** | Chosen. It labelled 0.1% of them. |

**The device** parts its days if the dates' medians differ by a fifth, and by 3.2 deviations of the rank sum, or 2.6 between just two days. Four Wednesdays cannot reach that, so groups that lie wholly and widely apart count too,
if luck at a light would do that under 3 times in 100. Days with under three dates go together, since the side that one fell on would show its trip. A device with over three dates, nearly all on one day, names that day.
The latest weeks are [also compared by themselves](bugs/1800-new-market-day-is-missed.md).

**Promise 3.** No trip is in two groups, and turns are of the usual days alone. A group keeps its earlier trips until it differs by a step from every group that was last published, and so does [every sum of them](bugs/1801-regrouped-days-show-two-trips.md).
`tests/model/test_weekdays.py` compares every sum of groups from one step to the next. `lab check` counts the trips behind `weekdays.csv`.

**The keeper** pools each expert's figures for the question's date. It leaves out riders of another day who differ. It labels if nobody else is left, if the most confident is left out and is 35% off, or if all who know the day contradict the pool.
It labels too if a turn and the day both have figures, since nobody has those of both. A phone of 0.8.0 gets that consensus and label, and [since 2122](bugs/2122-old-phone-on-a-market-day.md) the day's `seconds` too.
A reply that depends on the day is cached by date, and is not lent as a copy, since volunteers of 0.8.0 would give it for any date.

## What it gains and costs

`python -m bench.model.dates`, with this and [lulls](lulls.md) together. A *wrong* answer is as defined there.

| | Error before | After | Wrong before | After | Labelled before | After |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| A market, weeks 3 to 5 | 20.3% | 7.8% | 14.4% | 4.2% | 0 | 0 |
| Weeks 6 to 12 | 19.9% | 1.0% | 13.6% | 0 | 0 | 0.1% |
| `rush-hour` | 7.68% | 7.69% | 0.75% | 0.76% | 0 | 0.36% |
| Aarhus by date, dealt | 16.04% | 16.04% | 12.39% | 12.41% | 0.04% | 0.04% |
| Aarhus by date, one box | 16.03% | 16.03% | 12.20% | 12.19% | 0 | 0.05% |

Aarhus has three of each day to learn from, so it gains nothing. In `bench.model.score --seed 54`, none of its six errors moves by a tenth of a point. No answer is lost.
An estimate grows from 60.0 to 62.1 bytes, of which two are the empty fields. A group of days adds about 60.
Publishing a context of 12 trips takes 153 µs against 123, uncompiled, in one run of `bench.model.speed`.

Nearly all of `rush-hour`'s labels are where a road's only expert has driven it on one other day of the week. Naming a day from three dates labelled 0.72%, so it takes four.

What is left: a day needs three or four dates to show. A keeper asks live experts by their confidence, and not by their days, so among many of those it may miss the few who know one.
