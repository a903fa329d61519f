# How far the trips behind a coarse answer spread

## The problem

A [coarse answer](coarse.md) had a pace and no spread. The asker assumed 0.2 in log time, which suits Aarhus's five-minute means. Single taxis in Porto spread by 0.49.
An independent tester found that 22% of routes outlasted `high_s` with 18,000 trips on phones, where 10% should ([bug 3156](bugs/3156-coarse-routes-too-short.md)).

## The design

| Part | Rule |
| --- | --- |
| A road at any hour | Its `variance` is its own trips', on a grid of four to one. It is at least that of a log-normal with their mean time, since the pace damps rare waits. |
| A class | Its `variance` is that within its roads' published answers, and between them. So it tells nothing new. |
| A keeper | It pools both by their trips. |
| A leg | Its spread shrinks as its pace does. It gets no further lift for rare delays, which that spread has. |
| A route | What is left of the allowance for a guess is 1.5 times the spread, or 0.5 times if boxes know the hour. A leg from the map gets less of it as the route's known legs grow. |

The spread is learned, but those two factors were chosen on the trips below. A pace from busy hours also holds only in part in quieter ones ([bug 3162](bugs/3162-rush-jam-at-night.md)).

## What was tried

These runs have no network. With five boxes they were within 0.3 points of real nodes. Each cell has the mean error, and the share of routes that outlast `high_s`.
Porto's 1,000 trips are in five folds. In *unseen hours*, each fold is some hours of the day. Aarhus has 5% of its rows on 30 phones.

| | Five boxes | 20 phones | Unseen hours, boxes | Unseen hours, phones | Aarhus |
| --- | --- | --- | --- | --- | --- |
| 0.9.0 | 18.6, 9.9 | 21.7, 12.4 | 22.5, 12.7 | 23.2, 14.9 | 14.6, 7.1 |
| A fixed spread of 0.45 | 18.7, 7.2 | 21.8, 10.2 | 22.7, 9.3 | 23.3, 11.9 | 17.6, 3.4 |
| The learned spread alone | 18.8, 6.4 | 22.0, 9.3 | 22.7, 9.1 | 23.5, 12.2 | 15.1, 5.6 |
| A fixed larger allowance in unknown hours alone | 18.6, 9.9 | 21.7, 9.5 | 22.5, 11.0 | 23.2, 11.6 | 14.6, 3.7 |
| The learned spread with no further lift, and the limit on busy hours | 18.0, 7.3 | 21.7, 10.1 | 22.0, 10.5 | 23.2, 13.0 | 14.4, 5.8 |
| **As shipped** | 18.1, 7.7 | 21.7, 9.4 | 22.0, 10.0 | 23.2, 11.7 | 14.5, 5.8 |

The gain in error comes from the limit on busy hours. Giving the spread its trips' mean time took a made-up route from 14% too short to 8%.

## On real nodes

One run each of `bench.rides.first_day`, over 951 routes. The second run also has the other changes of its day.

| | Mean error | The interval covers | Outlast `high_s` |
| --- | ---: | ---: | ---: |
| Five boxes, 0.9.0 | 18.7% | 82.3% | 10.1% |
| Five boxes, now | 18.0% | 86.9% | 7.4% |
| A phone for each taxi, 0.9.0 | 23.9% | 78.8% | 4.3% |
| A phone for each taxi, now | 24.1% | 77.7% | 5.5% |

**The last row misses the aim of 7 to 13%.** Nine of its legs in ten rest on the map alone, where there is no spread to learn ([bug 3382](bugs/3382-coarse-routes-too-wide.md)).
Its phones draw new secrets in each run. With no network its error is 24.0% both before and after.

**No other days were tried.** These trips are of one morning, and chose the design.

## What it costs

No error of `bench.model.coarse` or `bench.model.score` rose. On thinned Aarhus the intervals are wider: they covered 77 to 85%, and now cover 82 to 89%.
Each estimate is a byte longer, and a refusal with coarse answers four.

| The reader | 0.9.0 | Now |
| --- | ---: | ---: |
| Times a new trip within 2%, from two answers at any hour | 7.6% | 6.4% |
| Times a trip of an hour's answer, with the coarse answer before it | 11.4% | 13.1% |
| Times the trip that is in both | 11.5% | 12.4% |

A thief of every disk links home to work for 36.5% of riders from the coarse paces, and for 35.3% if also given their spreads and `busy`. That is of three cities, so it shows no gain.
