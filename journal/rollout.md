# Restarting every box, and a new map

0.4.0's guide restarted one hub every 140 s, which for 4,000 boxes is 6.5 days. The aim was an hour.
Figures are single runs of `bench.rollout` with seed 2, unless marked. None had a missing label.

## Restarts

A zone has four keepers, which are neighbours on the ring. Dealing the ring out into ten batches parts them, and
leaves nine tenths up. Four batches would be the fewest, but leave no room for a box that is already down.
Other counts were not measured.

| 20 boxes, 200 phones | Takes | Questions missed | Worst 5 s | Labelled |
| --- | --- | --- | --- | --- |
| All within 5 s, each down for 1 to 4 s | 5 min | 90 | 74.5% | All |
| Ten batches, each box down for 1 to 4 s | 25 min | 15 (111 with seed 1) | 98.3% | 2.3% |
| **Ten batches, each box down for 11 to 14 s** | 26 min | 83 | 98.5% | 0.3% |

We expected the quickest restart to be the best. With 160 boxes it labelled 25.4% of all answers (15.8% with
seed 1): about 60% for 20 s at every batch, and now and then all of them for 130 s. Keeping each box off for
10 s more made that 2.5%, with 91 questions missed against 102. `--off 0` plays the quick kind.

The likely cause is the rule for short absences. A hub that is back within a break is not distrusted, so if
others of its batch are still away, every hub labels in its place. A longer absence is a break, which labels only
what passes through that hub. We did not trace it further.

With a single box it is the other way round: the pause breaks the volunteers' quorum, and 96% of answers were labelled
against 11%. So the command asks for it only where the hubs that stay up are a quorum.

## A new map

Every hub labels while any two differ on the zones, and then has nobody to catch up from.

| Boxes get it | 20 boxes: missed | Worst 5 s | Labelled for | 160 boxes: missed | Worst 5 s |
| --- | --- | --- | --- | --- | --- |
| In the ten batches | 2,590 | 84% | 27 min | | |
| Within 60 s | 95 | 90% | 350 s | | |
| Within 30 s | 86 | 89% | 325 s | 237 | 69% |
| **Within 5 s** | 96 | 75% | 300 s | 133 | 57% |

So the command gives one batch, and it matters little if that takes half a minute. A change with no labels would
need hubs to keep their tables by two maps at once. That was not built: it would enlarge the rule for labels, to
save five minutes at each new map.

With fewer than 15 boxes the labels never ended. Some hubs were then volunteers, and their phones still had the old
map. One phone that got the new map early did the same. A volunteer now retires if none of the listed hubs that it
links to has its zones, and such a phone is not recruited. With 2, 4 and 10 boxes, vouched answers after six
minutes went from 0 to 200 of 200.
