# Three newer riders against a road's veterans

## The problem

In `asleep-news` the 20 most asked roads come to take twice as long, and three newcomers say so on each. The twelve busiest kept
their old times, with no label. Three of 41 experts outvote nobody, and age is published only in periods of 14 days, so nothing said that they were newer.

## What "newer" should mean

| Option | Verdict |
| --- | --- |
| When the keeper saw the figures change | Rejected on paper. A phone that joins with an old history looks new, and so does every phone after a keeper's restart. |
| The day of each rider's last trip | Rejected on paper. A veteran who drove the changed road today still publishes the old time for four days or more, and on a busy road such riders fill every place. |
| Any three who agree against the rest | Rejected on paper. Three untold vans would label a road for good. |
| **The day of the last trip, but only if half of the counted trips are from the week before it** | Built. Anyone else has the first day of that trip's period. A veteran becomes new again when its model drops the trips from before a change. |

The day goes to the keepers in the record, and to no rider. They hear the five newest apart from the pool.

The reply stays the most confident device's own answer, labelled `disputed`, and its `consensus` is the newcomers'. Giving a newcomer's
answer would have put 11% of that world's answers far below the best confidence, which breaks promise 5.

## Measured

`python -m bench.model.news` adds three newcomers to each of `rush-hour`'s 8,325 contexts with four experts or more. The share that is then disputed:

| The road is slower by | The vote alone | Each of the three is 35% off | **Each is 16% off, and their median 35%** |
| --- | ---: | ---: | ---: |
| nothing | 0.00% | 0.12% | 0.16% |
| 1.5 times | 0.1% | 33% | 55% |
| 2 times | 1.0% | 92% | 95% |
| 3 times | 4.0% | 97% | 97% |

The middle column is `d9f8a8ab`. Three trips are rounded on a grid up to 32% wide, so it often lost one of its three.

200 s of `asleep-news` now have 18 of the 20 roads disputed in every reply from 10 s after the third rider spoke, and 16 by the middle column's rule. Of
39,622 answers about other contexts, 3 are disputed either way. On the last two roads, three riders do not in fact say so. The doubled time is a walker's,
and two of the three publish nothing, since their trips have no mode.

## What it costs in privacy

An exact day is the same all along a commute. With every day on the boxes' disks, a thief linked 51.7% of riders, against 43.0% from the figures
alone (`bench.privacy.keepers --seed 51`). So a keeper now writes an exact day only where the time lies 30% from the leader's. That gave 43.5%.
The price: after a restart it has forgotten who confirmed the old time, so news that was over can be labelled again until they renew.

## Live experts

A live offer was only a confidence, so a keeper asked its six most confident. Six who had left a road hid all newer riders
([25](bugs/25-only-four-are-heard.md)), and 18 who queue to turn hid two who go straight on. An offer now has its count, age, day and exits too, and
the same choice is made among live offers as among deposits.

## The rules of 0.7.0

Knowledge dates from its last trip if half of its trips are from the week before, and otherwise from the start of that trip's period of 14 days. Renewing a deposit makes nothing newer.

The reply is `disputed` if three of the five are newer than the most confident, each differs from it by 16% the same way, and their median lies 35% and 2.7 standard errors from
the older experts'. It is still the most confident one's answer, and `consensus` is the newer riders' time.
