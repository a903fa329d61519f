# The checker: whose reach counts, and how a trace is recognised

## The problem

0.3.0's checker asked only whether the *asker* could have known of a better offer. The contract now
asks it of the node that vouched, of every relay, and of the asker only while it was active. It also
adds one-way blocks, under which reach is a matter of chains through fog boxes and no longer of sides.
And replies could be added up to a rider's trace while the checker said that privacy was kept.

## Missing labels

Each of the definition's conditions is a set of time spans: the expert ran, it could reach the
witness, the asker ran, the asker was active. The checker cuts the last 130 s down by each in turn,
and looks for 10 s that are left. Only answers far below *some* running node's offer are looked at.

| Tried | Result, with 5.1 million questions on 6 threads of a busy machine |
| --- | --- |
| A sound run of `blackout` | 31 s for the whole check, 3 s of it for labels |
| Half of the answers spoilt, and 20 blocks: every better offer against every witness at once | 442 s |
| The same, walking down the offers and stopping at the first that counts (kept) | 93 s |

An oracle applies the definitions a tenth of a second at a time, with a search for chains. It agreed
on 400 random runs of 7 devices and 658 questions. Nine bugs planted in the checker are caught by six
of those runs. At first two were not, as one phone asked nearly everything and few answers repeated:
the runs were changed, not the bugs.

The files do not say who *relayed* a query and who was only asked. Recording it in the router would
be exact, but outside programs could not repeat the verdict. So it is inferred, on the strict side:
whoever received it is a relay, unless it has offered the context and its place on the path fits an expert.

An `unblock` could undo only a block with the same names, as `heal` does. It lifts one block from each
pair instead. That is the same when the names match, and does what was plainly meant when they do not.

## Asks that a query waits for

Promise 2 counts them whatever their id, so a router could keep it on paper by asking under another.
The checker has no view of messages. What can it verify from the nodes' records?

| Tried | On 0.4.0's routing, which asks in a keeper's own name when the path forbids more | Verdict |
| --- | --- | --- |
| An answer of age 0 needs a visit at its node | 162 of 600 answers in a town with leases off, where 0.4.0 gives merged queries age 0. None in a `blackout` of 300 devices with leases, since it passes such asks off as repeats. | Breaks the promise |
| Links must join the asker to that node through nodes that had the query | None in either run. It catches a planted hub that records nothing, unless the asker has its own link to the expert. | Breaks the promise |
| A repeat younger than its wait, when no other question about its zone was open | 195 of 12,000 in that `blackout` | A warning, since a keeper may lawfully ask unprompted |

The first rule alone would have passed 0.4.0 on default settings. The third sees only quiet zones.
In a second run with the keepers instrumented, all 191 queries that it named had started an ask. 146 of
those asks had no id, against 868 such asks in all. The other 45 had one, but their expert never recorded it.

## The exception for small groups of boxes

Three readings had to be chosen, each on the strict side. A phone that pairs with one box of a group
reaches all of it, as elsewhere. A group was cut off when the first of its boxes was, running or not.
A run with no record of links gets no exception. The exception applies to a phone at either end, witness
or expert.

Groups are found among kinds of devices that the cuts treat alike, not among all pairs of boxes. The test was a
synthetic run of 4,000 boxes, 32,000 phones, 240,000 questions and 500 changes of reach, with a tenth of
the answers poor, on three threads of a busy machine:

| Tried | The whole check |
| --- | --- |
| Every pair against every small group that it touches | Over 240 s |
| Only the pairs that no large group joins (kept) | 29 s |

## Traces

Aliases are resolved after the run, from the devices' keys. Every key in every zone is 10 billion
hashes for the whole city, so the zones of each phone's offers are tried first, and then the busiest
relays. Load generators never see a key.

Names and versions are judged one by one. Timing and figures can only be judged over a run, since any
one coincidence is innocent. Two first attempts were wrong:

- A step was put down to the latest held-back trip, even when an old trip handed over at that moment had
  caused it. On `rush-hour`, 28 of 37 pairs of steps then seemed to link zones. Such steps are now left out.
- A figure was called telling if it matched within a phone ten times as often as between phones. One
  common value hid a planted exact count. Now only the recurrence of rare values counts.

The count that a phone shows became coarse, and the rule against small steps had leaned on it: a model
that showed 24 of its 40 trips could have taken a step of one unseen. A step is now taken to include the
whole history, and all that was already due on offer.

A repeat from behind a cut has a false age only if the world itself made that cut. Fault schedules report a
lossy link as a cut, and judging those gave up to 299 false findings in a run.

## The cost of recording

A reply as a CSV row took 6.1 µs of a load generator, and as a JSON line takes 2.2. The recorder
returns at once for messages with no field that could tell of knowledge, which a test verifies from
their types, and keeps its files open.
