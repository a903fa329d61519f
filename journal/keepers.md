# Three keepers, four experts, even places

Superseded in part by [list.md](list.md): places come from the list, and a dead keeper is not replaced while
two are left. Four keepers and six experts still stand. The *bar* is now called the cut-off.

## The problem

More copies of an entry survive more failures, and cost memory and phones' traffic. Where the copies
lie decides whether they fail together.

`python -m bench.ablations keepers`. Simulated at commit 05f7b57: 1,000 devices with 20 fog boxes,
city links, the mean of two seeds. `blackout` has five (`--seeds 8101 8102 8103 8104 8105`), as it
depends on which boxes die. No run broke a promise.

## Keepers of a zone

| Keepers | 2 | 3 | 4 |
| --- | ---: | ---: | ---: |
| `storm`, 2,000 q/s, 300 s: good share | 100.0% | 100.0% | 100.0% |
| a hub's entries | 4,400 | 6,700 | 8,900 |
| `fog-loss`, 20,000 q/s, 16 s: worst 5 s | 99.4% | 99.5% | 99.7% |
| `blackout`, 2,000 q/s, 180 s: good share | 98.8% | 99.0% | 99.0% |
| good answers with a needless label | 28% | 15% | 10% |
| the same, best and worst seed | 21-39% | 9-27% | 4-20% |
| bytes a second that a phone sends | 1,400 | 2,000 | 2,800 |

The count hardly moves the good share, because experts offer again to whoever takes over. It decides
the labels. A zone that loses every keeper has nobody to catch up from, and is labelled for two
minutes. With 12 of 20 boxes dead, chance leaves that to 35%, 19% and 10% of the zones.

Three is a compromise. It halves the needless labels of two. Four removes a further third, for a
third more entries at all times and 40% more traffic from phones in a blackout. Neither three nor
four keeps needless labels under 10% in every blackout.

## Experts for a context

| Experts | 1 | 2 | 4 | 8 |
| --- | ---: | ---: | ---: | ---: |
| `storm`, 2,000 q/s, 300 s: good share | 99.42% | 99.96% | 100.00% | 100.00% |
| worst 5 s | 97.2% | 99.3% | 100.0% | 100.0% |
| bytes a second that a phone sends | 820 | 490 | 420 | 420 |
| `dense`, 2,000 q/s, 120 s: good share | 98.96% | 99.58% | 100.00% | 100.00% |
| worst 5 s | 88.6% | 94.0% | 100.0% | 100.0% |

Four is the least that loses nothing. Eight gains nothing, and has more phones reveal what they
know.

Fewer experts were expected to mean less traffic. They mean more, probably since a short row has a
bar that more phones must keep asking about, and it empties whenever its few experts leave.

## Places on the line

A fog box could take the place of the zone that it knows best, or be sent to the widest gap.

| Places | Even | Where its knowledge lies |
| --- | ---: | ---: |
| `blackout`: good share | 99.0% | 98.9% |
| needless labels | 15% | 26% |
| the same, seed by seed | 9, 19, 27, 10, 11% | 28, 19, 41, 14, 28% |
| largest table, as a share of known contexts | 29% | 37% |
| `rush-hour`, 20,000 q/s, 12 s: good share | 99.90% | 99.90% |
| the busiest node's queries in a second | 2,650 | 2,050 |

Even places were chosen for the labels: boxes that die together on the map are then not each other's
fellow keepers. They were also expected to balance load better, and they do not. They even out
roads, not questions, whereas boxes probably stand closest together where people ask most.

## The size of a zone

Zones of 250 m and of 500 m gave the same good share and waits, with 20 hubs and with 200. Links and
phones' traffic were within 0.2%. The case for 500 m is fewer links a phone once every zone has its
own keepers. That takes thousands of hubs, so these runs neither support nor refute it.

# Four keepers, six experts (0.4.0)

Under the new rule for labels, a zone that loses every keeper is labelled for five minutes, not two.
And phones no longer talk to each keeper, so a further one costs them nothing.

`python -m bench.ablations keepers`. Simulated at `0bbd2e0`: `blackout`, 1,000 devices, 1,000 questions
a second, seed 8301, one run each.

| Keepers | 3 | 4 | 5 |
| --- | ---: | ---: | ---: |
| Good share | 98.55% | 98.71% | 98.57% |
| Good answers with a needless label | 34% | 26% | 20% |
| Largest table, as a share of known contexts, during the blackout | 55% | 72% | 87% |
| Packets a question, boxes / phones | 12.5 / 5.6 | 13.2 / 6.5 | 14.1 / 7.6 |

Four is the least that met the 30% for needless labels. Five makes each span a quarter of the line
with 20 hubs, and needs 17 hubs to stay under 30%.

Six experts in place of four was decided by argument, and not measured alone. A consensus wants four
live ones, and runners-up below the bar now sleep for two minutes.
