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

## What the checker of 0.7.0 lets pass

`warnings` break no promise: offers over 2 s late, starts over 5 s, incomplete records and clocks over
50 ms apart. `central_index` lists each device that held others' offers for over half of the contexts, or 20/N of them, its largest
zone aside, where N boxes, 15 or more, always ran. `unpooled_offer` is below. `unexplained_ask` is a repeat that seems to have started its own ask, since no other
question about its zone was open. Amid a fault or on mobile links, one that had ended explains it in two cases. That one reached the same
expert and ended without its answer. Or it came under a lease before, and the repeat is labelled. `unasked_stale` counts `stale` answers whose expert was in reach but
has no record of an ask. A lost ask looks the same, so it is 0 unless the links' loss would leave so many
in under one run in 1,000.
`unchecked` lists what could not be judged.

No offer is demanded of a context with two or more trips at walking pace, or with one trip over five times
as long as another. `offering.withheld` counts the trips that waited too long there. A version with no new trip and no
higher count is taken for a new day's. A trip's end is not judged if its three legs could also be joined to another trip.
`unchecked` counts the steps that follow an erase or a restore, and the devices whose ends were judged only until an erase.

SIGKILL spares unsynced writes, so only a power cut tests `fsync`. Leaks by timing or figures are
judged statistically, so a tiny run can miss them. The checker sees only the fields that
`routing.messages.disclosures` reports, and a test fails until each new field is classed there.

A replaced or withdrawn offer is overdue 10 s after a hub knew of the change. No record says when that was, so the
checker takes the earliest of these:

- 1 s after the change, if the device is a fog box.
- When a hub vouched for one of that device's later offers for the context.
- The end of a second in which the device ran, and no fog box and no cut had had an event for 15 s.

If the hub that replied has since been cut off from the device, or has not been running, only the last counts, from when that ended.
Each hub records in `served.csv` whose opinions it pooled. A `consensus` with no such record is listed in `unchecked`.

No reply need wait for an opinion, so one may leave out a new offer. `unpooled_offer` counts the unlabelled replies of a hub that does so in
three different seconds and never pools it. That offer must be among the best four in reach, and 11 s into a stable period.
A pool that `served.csv` shows to be full need not have it.
