# Who is newer, and one judge of it

## The problem

One number meant an exact day, a period or nothing, and two judges with different thresholds read it (bugs [639](bugs/639-midnight-drops-dates.md),
[640](bugs/640-rounded-dates.md) and [641](bugs/641-one-rider-overrules-eight.md)). So a verdict depended on who led, and on whether the figures
had passed a midnight or a disk. This replaces the rules about age in [news.md](news.md) and [pool.md](pool.md).

## Reading a period

On a period's ten working days, with six daily riders and three others:

| A period is read as | True news is disputed | News that ended 4, 8 and 11 days ago |
| --- | ---: | ---: |
| Its first day, as in 0.7.0 | 10 | 7, 5, 2 |
| Its last day so far | 3 | 0, 0, 0 |
| **That, less a week** | 10 | 7, 0, 0 |

That reading alone has a fault. Regulars who stopped on a period's first Monday would grow newer each night, and a week later outrank true news.
So a regular whose last trip is in the first week gives the period's eve, and is never read as later than that trip.

## What a disk keeps

Riders linked by a thief who reads the days (`bench.privacy.keepers --seed 51`):

| The disk has | Linked |
| --- | ---: |
| Periods, and the exact days of those who differ from the leader, as in 0.7.0 | 43.1% |
| Weeks | 57.0% |
| Weeks, and all exact days of a row in which any two times lie 30% apart | 51.1% |
| **Periods, and all exact days of a row in which one rider is at 1.9 times the leader, two at 1.4 or three at 1.24** | 43.8% |

We had guessed that a week would cost little. So it stays off the disk, but a running keeper has it in memory. Such a keeper
links over 76% by the times of renewals anyway. A road's newest riders also [share one day](bugs/830-late-news-after-a-power-cut.md) there.

## The judge

Each day that an expert gives is tried as the first of a change. The witnesses are the newer experts who lie 10% to one side of the older.
They must be most of the newer, and three of the five newest. These are shares disputed, on seed 2 of `rush-hour` and on made-up marked lights:

| The test | Unchanged | 1.5 times | Twice | Unchanged lights |
| --- | ---: | ---: | ---: | ---: |
| 0.7.0 | 0.24% | 53% | 95% | 6.1% |
| Medians, at 2.7 standard errors | 0.61% | 60% | 95% | 10.8% |
| Weighted means, with errors widened by the experts' scatter | 0.26% | 76% | 98% | 7.2% |
| Those at 3 errors, and with the full luck of stops as doubt | 0.15% | 69% | 97% | 3.2% |

The last found only 36% of doubled roads with lights, against 0.7.0's 43%, so three quarters of that luck is counted. On seed 1, three errors gave
0.19% false disputes against 0.16%, and the limit was raised to 3.1. So seed 1 is not held out. It has 0.12%, 67% and 97%, against 0.16%, 55% and 95%.

## What all the changes to the model cost

The first round has the fixes of bugs 650 to 656 and 668. The second adds 737, 830, 951, the rest of 656, and 1060 to 1064.

| | 0.7.0 | First | Second |
| --- | ---: | ---: | ---: |
| `bench.model.score --seed 54`, all groups | 56.58 | 56.60 | 56.63 |
| Aarhus, error on roads: dealt, one box | 8.0%, 7.5% | 8.0%, 7.5% | 8.0%, 7.5% |
| The same on routes of 10 legs | 11.6%, 11.6% | 11.6%, 11.5% | 11.6%, 11.6% |
| Porto, mean error over five folds: whole trips, timed legs | 25.66%, 24.84% | 25.72%, 24.70% | 25.70%, 24.76% |
| On time by `arrive_by` there | 79.3%, 91.6% | 79.1%, 92.0% | 88.8%, 96.3% |
| In the 80% interval there | 66.9%, 73.1% | | 78.0%, 79.3% |
| False disputes (`bench.model.news`) | 0.16% | 0.12% | 0.11% |
| Linked by each answer's exits (`linking`) | 3.9% | 3.9% | 3.9% |
| Linked by 20 days of steps (`reader`) | 15.8% | 15.8% | 15.5% |
| Linked by the days on disks (`keepers`) | 43.1% | 43.8% | 44.1% |
| Homes named from every offer (`homes`) | 10.8% | 10.8% | 10.4% |
| One more trip timed within 2%, after three (`recovery`) | 11% | 10% | 11% |

Porto's later runs also have the changes to matching. In the first round, `reader` and `homes` were run before the last small changes to lone trips and turns.
In the second, `keepers` was run before the change to rounding, and `linking` and `recovery` just after it.

The fixes of bugs 1260 to 1274 moved none of these figures but Porto's: errors of 25.72 and 24.80%, with 89.1 and 96.3% on time.
The privacy runs, made before the last of those rules were narrowed, were the same before and after: 3.9, 15.5, 44.5, 10.7 and 11%.
