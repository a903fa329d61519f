# The overlay and the tables

Superseded in part by [list.md](list.md): the authority's list replaces cards, declared spans and negotiated
seats, and helpers are gone. Keepers along a line, and homes chosen by knowledge, still stand.

## The problem

In a throw-away static model, exactly one device was good enough for 83% of rush-hour contexts among
1,000 devices, and for 35% among 2 million. Far from that device there is no slope for a greedy
search to climb, and the deadline allows four round trips. The product's own worlds agree: one good
device for 65% of questions.

## Options

| Design | Outcome |
| --- | --- |
| Greedy climb over per-neighbour estimates | Built, in `bench/rivals/textbook`. See [the rivals](rivals.md). |
| An index in a DHT | Built, in `bench/rivals/dht`. |
| Keepers along a line, which hold the best few offers first-hand | Chosen. One hop to a keeper and one to the expert. |

The same throw-away model sized the tables. With 2 million phones, 1% of what phones know is among
the best four of its context. Keeping 1, 2 or 4 offers left 79, 95 or 99.8% good after five minutes
of churn with no repair. Hubs were 4.1 hops apart with 24 far links and 2.4 with 128. The product's
figures are in [keepers](keepers.md) and [scale](scale.md).

## Where the product departs from the first design

These were decided by argument unless a figure is given.

**A hub declares its span.** The first design had every node work out a zone's keepers from places
and strengths. But two nodes with different views then disagree, and an expert may offer to three
hubs while a fourth believes that it keeps the zone and vouches for the wrong answer. With declared
spans, a view decides only what its owner claims. Everyone else just reads the claims.

**Helpers add to the keepers.** In a throw-away event model, volunteers as equals of fog boxes gave
71% and weighted ones 99%. A declared span goes further: a helper displaces nobody, and senders give
it only what its replies say that it can take.

**Places are spread evenly, and not where a box's own knowledge lies.** Fog boxes die with their
neighbours on the map. If those are also their neighbours on the line, a zone loses all three keepers
at once, nobody is left to catch up from, and its answers are labelled for two minutes. The cost is
that a link to a hub says nothing about shared roads: linked phones share 19% of their roads and
random pairs 1.4%, but all links together only 3%. [Keepers](keepers.md) has the comparison.

**Offers travel on a reliable stream.** The first design sent deltas and repaired them with periodic
digests. A stream for each link needs neither digests nor versions in the table, since a new link
starts with everything. It also leaves an idle phone with nothing to send but probes.

**Far entries have no weather.** A keeper keeps every weather of its zones, so the entry would be
the same four times over. Rain changes which row is read, and no table has to turn.

**The query carries a confidence and not an answer.** The node that holds the best answer so far
keeps it. That is fewer bytes, and the asker's own estimate stays on the asker.

**Zones are 500 m.** With thousands of hubs each zone has its own three keepers, so a phone's links
grow with the number of zones on its commute.

## What failed

- *Shortcut links on demand.* A phone linked to a keeper once it asked there often. When load began,
  1,000 phones opened 12,700 links together, and at 10,000 questions a second the good share went
  77, 4, 13, 27, 67, 96%. With few hubs, phones now link to all of them before they report settled.
  With many, they dial one at a time, and only with processor time to spare.
- *A smoothed round trip.* One burst at start-up left estimates at 0.6 s. Nodes then refused at once
  for lack of time, and so never measured again: 13% of the first two seconds' questions. The
  estimate now rises a step at a time and falls at once, and a long one is no reason not to try.
- *Handing an unneeded link to its other end* made two phones pass it back and forth for ever, at
  ten messages a second. The second release now closes it.
- *Relaying to the best hub whatever its distance.* While a zone had no keeper, queries wandered
  until the hop limit. A hub now relays only to one that is better placed.
- *Similar peers as a route.* They carry no queries in a healthy network, because only a keeper can
  vouch. They matter when no hub can be reached, and as the way that a cut-off group hears of one.

# Homes chosen by knowledge (0.4.0)

Everything above led to 0.3.0, where a city of 1,000 was a complete graph between phones and hubs. No
forward used a learned entry, and each new hub cost every phone a handshake. The router was written
again around three homes a phone.

## What the choice of homes buys

`python -m bench.ablations homes`. Simulated at `0bbd2e0`: `rush-hour`, 1,000 devices, 20,000 questions
a second for 15 s, seed 8301, one run each.

| Homes | Good share | p99, ms | Asks straight from keeper to expert | Shared neighbours, similar against random | Phone packets a question |
| --- | ---: | ---: | ---: | ---: | ---: |
| Three at random | 99.73% | 185 | 38% | 0.9 | 1.70 |
| Three by knowledge, and the rest asked through a home | 99.95% | 162 | 93% | 2.7 | 1.55 |
| The same, and more links for those that earn them (shipped) | 99.91% | 163 | 94% | 2.5 | 1.55 |
| A link to a keeper of every zone that it knows | 99.91% | 163 | 96% | 2.1 | 1.56 |

Knowledge does the work. The trade-off between the last three rows hardly exists with 20 hubs, since
three spans of a fifth of the line cover nearly all that a phone knows. They differ by a hundred
questions in 300,000, which one seed cannot rank. All three are in `bench/ablations_variants.py`.

With 10,000 devices and 200 hubs (`many-hubs`), spans are a tenth as wide, and they do differ:

| Homes | Good share | p50 / p99, ms | Straight asks | A phone's links | Shared neighbours | Phone packets |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Three at random | 99.85% | 86 / 213 | 7% | 3 | 0.8 | 3.02 |
| Three by knowledge | 99.94% | 70 / 195 | 76% | 3 | 21 | 2.62 |
| Earned links (shipped) | 99.94% | 69 / 194 | 83% | 3 | 20 | 2.48 |
| A keeper of every zone | 99.94% | 69 / 191 | 93% | 4 | 12 | 2.49 |

On real processes, with 0.3.0 beside them: 1,000 devices at 4,000 questions a second, seed 8301, the
build from source at `420b315`, one run each. Other work took most of the machine and varied from run to
run, so **these cannot rank the three new designs.**

| | `rush-hour`, 20 s | p99, ms | `blackout` | Its worst 5 s | Its needless labels |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.3.0 | 99.66% | 271 | 94.2% | 54% | 13% |
| Three homes, and the rest asked through one | 99.99% | 235 | 91.6% | 31% | 24% |
| Earned links (shipped) | 100.00% | 198 | 85.2% | 11% | 33% |
| A keeper of every zone | 100.00% | 205 | 89.9% | 17% | 33% |

They do show that on a starved machine the new overlay repairs no more cheaply than the old: each fault
brings a second or two of 20,000 control messages a second. Earned links stay, for the straight asks among
200 hubs. A link to a keeper of every zone gives more of those, but misses the 2.5 for clustering with 20.

Asking through a home had to exist in any case: a link takes a round trip or two to open, and an
expert whose keeper has just died must still be reachable.

## Decisions

**The hub advises, and the phone holds no directory.** With 4,000 hubs the cards are too much for a
phone that sleeps. It sends a weight for each zone and gets three addresses.

**Seats are even, and not where a box's knowledge lies.** The design asked for one local keeper and two
remote. [The earlier comparison](keepers.md#places-on-the-line) had local places nearly doubling the
needless labels, and clustering turned out to need only that *phones* choose by zone. The mixed
placement was not built.

**A keeper without the expert's link hands the query to a fellow that has it.** Taking that out, in
one simulated run, lowered straight asks from 94 to 42% and raised p99 from 202 to 216 ms. Its price is
privacy: `vouched_by` then hints at an expert's homes ([linking](linking.md)).

**Hubs form a grid, 64 wide.** Any two are two links apart with 4,096 hubs, and with 81 or fewer the
same rule gives a full mesh, so there is no case for few hubs.

## What failed

- *Ties broken by name.* Phones that knew little all got the same advice, filled those hubs, and were
  all advised away again: 2,058 dials in 10 s of a calm city. A hash of phone and hub left 85.
- *Advice with no memory.* A fresh best choice differs a little each time. A phone now moves only for
  homes that are 1.3 times as good.
- *Each hub deciding from its own load whether phones link widely.* Advisers disagreed, and phones swung
  between three homes and six. It is now a fact about the neighbourhood's census.
- *Reporting a whole summary whenever a phone's homes changed.* See [upkeep](upkeep.md).
- *A smaller router.* We expected one rule for labels to shrink it. It grew from 4,016 lines to
  about 5,800, since sleeping phones, agents, advice and second opinions are all new.
