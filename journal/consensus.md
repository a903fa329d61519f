# A second opinion

## The problem

The most confident device dictated a road: 25 walks turned a driver's 4 s into 32 s, vouched for.
Even an honest expert has a bias that its own trips cannot remove. But honest experts also differ a
good deal, and every needless dispute is a needless label.

## The rule

The figures in this section and the next are 0.4.0's.

Two experts contradict each other if they differ both in standard errors and in plain size. The
first test spares wild roads, and the second spares steady ones. The standard errors come from the
published entropy, which a liar chooses. So the answer is held to the smallest in the group, and the
surest weighs no more than the next: a lie too small to catch has an equal share at most.

We first asked whether the answer lay outside the others' 80% intervals. That tests a typical time
against the spread of single trips, and takes no account of how many trips stand behind either.

`python -m bench.model.consensus --seed 31 --options`, on `rush-hour`:

| Limits | Honest questions disputed | Lie of x1.5 caught | x2 | x3 |
| --- | --- | --- | --- | --- |
| Two others, 2.25 errors and 25% | 0.42% | 74% | 96% | 99.8% |
| **Two others, 2.7 and 35%** | 0.05% | 56% | 94% | 99.6% |
| Two others, 3 and 50% | 0.01% | 19% | 91% | 99.4% |
| One other, never enough | 0.05% | | 0% | 0% |
| **One other, 4 and 60%** | 0.05% | | 94% | 99.7% |
| One other, as for two | 0.11% | | 99% | 100% |

With one other expert, wide limits cost nothing that we could measure and catch the walker, so it
can dispute. The price is that one liar can put a label on an honest answer, though not change its
time. Nothing tells which of the two is right, and their mean would be wrong either way, so the
consensus keeps the answer's time and its interval spans both.

## What pooling gains

Error falls by 25 to 27% on `rush-hour`, over contexts with two or more experts, and by 35% on
`dense` with 4,000 devices. Aarhus gains 6%: its devices are dealt one sensor's rows, so they have no
biases to cancel. The pooled interval covers 79 to 81% on `dense` and `rush-hour`, where the winner's
alone covers 74 to 77%.

## Who replies

0.4.0 labelled an outvoted answer and still put its time in `seconds`, which is what an app reads. Now two
others that agree with each other supply the reply. Two that contradict the first and also each other only
label it, since nothing says which to prefer.

## Losing the reply takes more than chance

A reply that changes hands is a miss, and in `rush-hour` nearly every miss was one: 99.73% good in one set of
runs. Nothing was wrong with those experts. Their claimed errors are honest, so a test at 2.7 errors fails
about one in a thousand, and one busy context can hold 1% of the questions.

So the most confident now loses the reply only if it also lies 5.5 errors, and 35%, from the median of the
rest. The others' errors are pooled, so a steady rider who is truly different is still caught, while one as
loose as the rest needs to be further off. The consensus keeps the old limits: leaving an unlucky expert out
of a mean costs almost nothing.

That was not enough at a city's density, where 0.03% still lost. Among hundreds, the winner is often a rider
whose six trips happen to agree, or whose slower trips were taken for stops. Such an expert must be 60% off.

`python -m bench.model.consensus --seed 300 --seeds 45 --options`, and `--seed 200 --seeds 12 --city`. The
limits were chosen on other seeds. Honest answers outvoted, by question, as the mean and the worst world:

| The median must be | `rush-hour` | A city's density |
| --- | --- | --- |
| Anywhere, as before | 0.079%, 0.30% | 0.20%, 0.45% |
| 4.5 errors off | 0.012%, 0.11% | 0.019%, 0.046% |
| **5.5** | 0.0017%, 0.016% | 0.0043%, 0.015% |
| 6.5 | 0.0006%, 0.016% | 0.0017%, 0.015% |

The price is in errors of under twice the truth. Caught before and after, on the first five and three seeds:

| The wrong expert | World | x1.5 | x1.75 | x2 | x3 |
| --- | --- | --- | --- | --- | --- |
| Claims certainty, against two others | `rush-hour` | 56, 41% | 84, 77% | 93, 90% | 99.2, 99.2% |
| | City | 63, 53% | 89, 84% | 95, 93% | 99.5, 99.5% |
| Is the real winner, with its time moved | `rush-hour` | 48, 7% | 78, 36% | 90, 63% | 99, 96% |
| | City | 64, 24% | 88, 58% | 95, 78% | 99.6, 98% |

What was tried on the way, on `rush-hour`, where the lie is a steady rider's x1.5 against three others:

| Test | Honest outvoted | Lie caught | Why not |
| --- | ---: | ---: | --- |
| Each of two at 3.5 errors and 50% | 0.006% | 34% | It catches half as many. |
| The rivals' pooled time, at 5.5 | 0.001% | 58% | It ignores an expert who agrees with the first. |
| The mean of all the rest, at 5 | 0.004% | 69% | One sure ally would shield a liar. |
| The median of the rest, at 5.5 | 0.003% | 61% | Chosen. |

The last two were without the allowance for stops, and the first two excused an expert whose own stops covered
the others' time.

## Age

Two riders who left a road a year ago outvoted one who drives it daily. A field for the last trip's date
would have been one more to [link zones](linking.md) by, but the entropy already includes the idle periods,
so a keeper reads them from it and nothing new is published.

Inverse variance alone does not do it, because the surest expert weighs no more than the next. So that cap
now leaves age out, and weights fade as trips do. An old opinion loses its vote when every much newer one
contradicts it. "Any newer one" would let a single walker dismiss old drivers whom a new driver confirms.
"Much" is two periods or more, since occasional riders are often one period idle.

## A crowd

With 22,040 devices on 2,000 segments, the winner's interval covered 66.5% of trips, by question. Its
published spread was about 0.15 to 0.18, much like that of Aarhus's answers, which cover 84%. So no device
can tell that it should widen, and only a keeper sees the competition. On seed 41, while the model was
still changing:

| The reply's interval | City | Aarhus, dealt to 8 a road |
| --- | --- | --- |
| The winner's | 68.5% | 81.6% |
| The consensus's | 71.7% | 85.0% |
| Spans both, always | 76.2% | 87.4% |
| Spans both if four were pooled | 75.7% | 83.7% |
| Spans both if three others have half as many trips | 75.2% | 82.5% |
| **The same, or like certainty, and 8% wider** (seed 52) | 80.1% | 82.0% |

Widening the consensus itself was a mistake: it then covered 88% among six like riders. The price of the
rule is that a reply's interval is no longer always its node's own. It is also no cure where all four are
far steadier than other riders: a synthetic crowd of 150 with no incidents stayed near 70%.

## Limits

- The lies that escape are mostly those among experts with 3 to 5 trips, whose own times are loose.
- A liar who claims stops, or only six trips, keeps the reply up to 60% off. The consensus still leaves it out.
- Two liars who agree tie with two honest experts, and outvote one.
