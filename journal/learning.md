# What each way of learning is for

## The problem

The ablations of 0.4.0 took out the wrong things. "Summaries alone" removed only a correction for each
way and zone, and left on the discount for a link's silence, loss and delay. "Feedback alone" hid which
hubs keep which zones, and left keepers their experts' offers. So neither row touched what learns, and
the page suggested that feedback was worth a tenth of a point.

## What was measured

The corrections for each way are gone, and there is one score for the next hop. Each input of that score,
and each input of a keeper's row, is now taken out alone. A test shows that each variant removes its own
input and no other.

Simulated with processors, 1,000 devices, seed 5521, one run each. `rows` ran at `7b93ffa`, and the rest at
`6841ff9`, before deputies. [The manual](../docs/learning.md) has the worlds and every row.

| Taken out | World | Good share, with and without | Worst 5 s |
| --- | --- | ---: | ---: |
| Fresh summaries | `storm` | 99.88, 69.08% | 99.5, 48.0% |
| Answers correcting offers | `storm` | 99.88, 99.88% | 99.5, 99.5% |
| All feedback | dead hubs | 94.71, 89.91% | 73.2, 27.8% |
| All feedback | sick hubs | 99.00, 92.40% | 95.2, 70.1% |
| Silence | dead hubs | 94.71, 90.66% | 73.2, 37.0% |
| Loss | sick hubs | 99.00, 97.05% | 95.2, 83.9% |
| Delay | sick hubs | 99.00, 98.95% | 95.2, 95.1% |
| Delay | dead hubs | 94.71, 94.98% | 73.2, 73.8% |
| Load | `weak-hubs` | 23.59, 22.00% | 16.8, 16.1% |
| Leases | `rush-hour` | 99.98, 99.79% | 99.98, 99.64% |

"No silence" keeps the failure detector: a link counts as silent once it has been so for 3 s, when state
would move anyway. With no detector at all, the run would measure phones that never leave a dead home.

## What was decided

**Summaries carry the knowledge, and feedback finds the way.** The manual says so.

**Corrections stay, though no world here needs them.** Every figure of the storm was the same without
them. Without them a keeper would vouch for an answer that is below its expert's offer until the next
summary came, and a test shows that.

**Delay stays, unproven.** It gains nothing alone, since the sick hubs also lose packets. No world here
has hubs that are only slow.

## Wrong guesses and failures

- *That corrections would soften stale summaries.* They gained 0.04 points. A correction can only mark an
  expert down, and the misses were new experts that the keeper had never heard of.
- *That homes by knowledge raise the good share.* With 20 hubs, random homes gave 99.99% against 99.98%,
  with 12% more packets to phones. The runs with 10,000 devices were not repeated.
- With sick hubs, 33% of good answers had a needless label, and with dead hubs 68%. The first was not
  explained: in a story with 60 phones under 5% were labelled.
- The run without silence broke the promise of no loops twice in 180,000 questions, both within about 2 s
  of a heal, while new volunteers were hubs. Steering should not bear on that promise.

## With a guess from distance (0.3.0, superseded)

### The problem then

The tables have summaries, feedback and a guess from distance. With all three on, any one could be
doing nothing, and the good share would not show it. So each was taken out in turn. The
results for 0.3.0 are in `docs/learning.md` at `62e2e14`. All figures are simulated, at 1,000 devices.

### What was decided

**Summaries carry the knowledge.** Feedback alone did no better in a storm than frozen tables. To
find a new expert it would have to ask devices that have offered nothing, and for most contexts one
device in a thousand is good enough. That search was not built.

**Feedback stays, though a storm does not need it.** It is the only thing that repairs a wrong far
table, or moves traffic off a hub that is alive but bad.

**The guess stays for its load balance.** It is two lines, and the good share nearly holds without it.

### Wrong guesses

- *That taking out the guess would test learning.* With 20 hubs it tests nothing, since every phone
  links to every keeper. Even with three links a phone and 500 hubs, cards alone find the way. Only
  tables that were set wrong on purpose, among hubs with few links, gave feedback real work.
- *That feedback always helps.* With 200 hubs and wrong tables it gave 99.93% on `05f7b57`, against
  99.98% without. Both seeds agreed, and the cause was not found. On `943f6c5` it does help there:
  99.7% against 99.1%.
- *That one busy asker stands for a city.* The test with one phone at 20 questions a second routes
  around a bad hub at once. A thousand phones at 5 a second each do not, as each pays for its own
  lesson.

### Routing has come to lean on the guess

On `rush-hour` with healthy hubs, every variant with the guess still has a good share above 99.99%.
Those without it lost ground between `05f7b57` and `943f6c5`. The old seeds show that too, so it comes
from the code. We have not found which change did it. Nearly all misses with wrong tables are
queries that reach the hop limit.

| No guess, 300 hubs, few links | `05f7b57`, seeds 8101 and 8102 | `943f6c5`, the same seeds | `943f6c5`, 9571 and 9572 |
| --- | ---: | ---: | ---: |
| Blank tables, no feedback | 99.8% | 98.2% | 98.3% |
| Wrong tables | 94.1% | 89.4% | 91.5% |
| Wrong tables, no feedback | 85.1% | 67.6% | 73.1% |

`sick-hubs` without feedback is lower in the manual than it was, 73% against 80%, but that is mostly the
seeds: the old ones give 78% in the 14th bad second.

### How long blame should last

`sick-hubs`, with the constants in `routing/rpc/neighbour.py` changed by hand; the mean of two seeds.

| Blame fades in | First failure of a hub counts | Good share in the 14th bad second | Healthy, 20,000 q/s: good, p99 |
| --- | --- | ---: | ---: |
| 8 s | 0.35 | 91% | 99.90%, 222 ms |
| 30 s | 0.35 | 95% | 99.90%, 222 ms |
| 8 s | 0.6 | 93% | 99.90%, 226 ms |
| 30 s | 0.6 | 97% | 99.88%, 230 ms |

A longer memory costs little here. Its price is a slower return to a hub that has recovered, which
these runs did not measure. No constant helps the first seconds: that would need hubs to tell their
phones about a bad neighbour, as they do about a dead one.

The shipped rule is a 20 s fade and a first step of 0.6, for fog boxes only. [Probes](slow-hubs.md)
now help the first seconds.

### What failed

The first "feedback alone" scored 100%. It replaced the handler for offers after the nodes had bound
the old one, so it changed nothing. A test now requires that variant to lose.

## With three homes (0.4.0, superseded)

Now a phone reaches only about half the line directly, so tables are used with 20 hubs too. An entry is
the share of the best confidence to be had by a neighbour. Cards give the first value, and replies
correct it.

The study `tables`, since replaced. Simulated at `0bbd2e0`: `rush-hour`, 1,000 devices, seed 8301, one
run each. In the sick runs a fifth of the boxes lose 20% of their packets and add 100 ms, for 10 s of 30.

| | Good share | Worst 5 s | p99, ms | Hub visits a question |
| --- | ---: | ---: | ---: | ---: |
| Both, 20,000 q/s | 99.91% | 99.84% | 163 | 1.85 |
| Summaries alone | 99.93% | 99.89% | 162 | 1.86 |
| Feedback alone | 96.33% | 93.28% | 177 | 2.58 |
| Both, sick hubs, 5,000 q/s | 99.35% | 96.50% | 223 | 1.92 |
| Summaries alone, sick hubs | 99.25% | 96.28% | 237 | 1.94 |

Feedback alone finds the keepers from nothing, within seconds, which shows that the tables do learn.
On top of right summaries it buys nothing in a healthy city, and a tenth of a point with sick hubs. That
is less than we expected. The discount for a link's delay and loss is measured apart from the entries,
stays on in every row, and probably does most of that work.

### Wrong guesses

- *That every reply is a lesson.* A road that nobody knows marked down a blameless keeper, and an
  expert's hop counted against the hub before it. Entries now learn only from the hubs on a path.
- *That corrections should last.* A way that is marked down gets no traffic to clear its name. They fade
  in 10 s.
