# Marks that name their own zones, in a heartbeat of a bounded size

**The problem.** An entry with an overdue backlog told the city three things: the keepers of its zones, a Bloom filter of 512 bits with those zones, and which keepers might never get them. Three faults followed.

- A few hundred zones filled the filter, so those keepers labelled every zone ([3154](bugs/3154-a-wide-backlog-labels-other-zones.md)).
- Nothing said whose backlog it was, so any box that left or started made it count as lost ([3201](bugs/3201-labels-spread-from-a-wiped-box.md)).
- The keepers were worked out anew at each tick, and sent as six sets of N bits, four times over. In a collapse that was 9% of the boxes' time for the one, and 29% for the other ([902](bugs/902-collapsed-network-stays-down.md)).

**The rule.** A mark names the zone itself, by its place on the ring, in one of 16,384 arcs. Keepers need not be named, so nothing is worked out for them.
Beside the zones go the entries that have backlogs, and the hubs that have just started. A backlog is lost when its entry gives it up, or when one of those entries leaves or starts.

Each set is sent as its change from the epoch before, and deflated if it has over 32 members. If the sets still do not fit beside the presence in 6,400 bytes, the largest is folded in half until they do.
Folding only adds members, so it is used only for the five sets that merely cause labels.

| Option | Why not |
| --- | --- |
| A Bloom filter that is sized by the backlog | Filters of different sizes cannot be joined on the way, and the keepers' sets stay. |
| Always 512 arcs of keepers, as in an independent tester's trial | It labels 20 boxes for one among 10,000, even when there is room to be exact. |
| Send each mark only in its newest epoch | Smaller by up to half, but a hub could then hear of another without its marks. |
| Fold `passed_over`, `troubled` and `forgetful` too | They cause merges and deposits. Spreading them to well boxes would feed the collapse. |
| Name each backlog's entry beside its zones | It has no bound. |

**What it costs.** When an entry with a backlog dies, every zone that is then awaited counts as lost, and not only that entry's. A box that heard a phone's plea counts as one of its entries for 8 s.
The three sets that are never folded can still take a heartbeat past six packets. They need a cap at their source, which is not built.

**Checked by** `tests/routing/test_presence.py`, which fills every foldable set among 10,000 boxes, and `tests/deposits/test_backlogs.py`. The models in `spec/` have no backlogs, so they do not cover this.
