# Quiet periods

## The problem

Three commuters took 120 s for twelve weeks, and 70 s in a week of school holidays. The model rightly found a change. On the first day back it said 72 s (62 to 83) with no label,
and four days later still 90 s.

On that first day no device can know better. The trips of a holiday that ended last night are the same as those of a lasting change. So either the drop is not followed, or answers carry a warning while it may still end.

## The options

| Option | Verdict |
| --- | --- |
| Quiet periods in the calendar | It helps only cities that list them, and needs a third kind of day, for which there are [no slots](keys.md). Not built. |
| Follow a drop only after three weeks | The holidays themselves, and a new bypass, get a wrong time with no label. Not built. |
| Label for as long as a summer lasts | A lasting drop is labelled for 13 weeks, and so is every route across it. Not built. |
| Only widen the interval | An app that shows one time gets no warning, in the commonest case. Not built. |
| **Follow the drop, label for three weeks, widen for 13, and end it after two clear days** | Chosen. |

A *lull* is a change that makes a road quicker by a fifth or more than both its last level and its last 25 days. So the end of short roadworks is none.
The device publishes the factor, rounded up on a grid of 10%, and whether the lull is under three weeks old. It also widens its own interval, so that phones of 0.8.0 show it.
The keeper widens the consensus if the replying expert or a third of those heard are in a lull. It labels if that lull is new, and its factor over 1.4.
The label is `disputed`, because a phone of 0.8.0 would try again after any new reason.

The earlier level is known, so a return needs less proof than a change. Each day adds its log likelihood, up to 2.5, and 4.5 ends the lull. Its trips then stop counting, and the earlier ones count again.

Dates that the calendar makes holidays go to the weekend's context. There they are [parted from Saturday and Sunday](weekdays.md) if they differ.

[A second test](bugs/1802-longest-summers-and-ended-roadworks.md) lengthened a lull to 15 weeks, and took the label off the end of long roadworks.

## What it gains and costs

`python -m bench.model.dates`, with three riders and a spread of 0.08. A *wrong* answer has no label, is over 20% off, and has the truth outside its interval.
The error falls through the quick return alone, and the wrong share through the label and the interval.

| Days asked about | Error before | After | Wrong before | After | Labelled |
| --- | ---: | ---: | ---: | ---: | ---: |
| The 8 after 3 quiet days | 3.7% | 2.3% | 1.3% | 0 | 11% |
| After 5 | 34.6% | 18.2% | 37% | 0 | 34% |
| After 10 | 44.5% | 20.6% | 59% | 0 | 39% |
| After 40 | 33.9% | 21.7% | 61% | 0 | 0 |
| Weeks 3 and 4 of a lasting drop | 1.2% | 1.2% | 0 | 0 | 70% |
| Its weeks 5 to 13 | 0.8% | 0.8% | 0 | 0 | 0 |
| No change | 0.8% | 0.8% | 0 | 0 | 0 |
| No change, with a spread of 0.2 | 1.9% | 1.9% | 0 | 0 | 0.7% |

In `rush-hour`, 48 of 116,401 answers have a false lull. The field takes one byte, and 11 in a lull.

What is left: for two to four days after a quiet period of over three weeks, `seconds` is too quick with no label, and only the interval is right.
Of eleven other shapes, such as holidays a week apart, nine left no wrong answer. A drop after only five days of history left 11%, and a gradual one 6% with a lone rider.

## What failed

- The first version labelled every lull. That was 1.3% of answers on unchanged roads with a spread of 0.2.
- It looked only at the last change. A small false change in the middle of a summer then hid the drop before it.
- The asker widened the reply's interval. The checker rightly called those figures unpublished, and phones of 0.8.0 would have lacked them.
