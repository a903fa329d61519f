# The authority lists the hubs

## The problem

In 0.4.0 the hubs negotiated who they were, by recruiting, gossip and timeouts. Nodes disagreed, and
each change went to everyone. 4,000 boxes never formed a network, a box that was busy as it started
never became a hub, and each assumption of the label rule gave missing labels in some small world.

A throw-away prototype with a signed list formed 4,000 hubs in 45 s and was 99.96% good. It also
showed that a death must change nothing global: where keepers moved at each death, losing 250 hubs
collapsed the network in 5 s, under some 5 million updates. Those two findings were taken. Its code was not.

## The design, and what else was weighed

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where a seat lies on the ring | At its number times the golden ratio, so any prefix of seats is evenly spread and boxes enrolled together lie apart | Even spacing by rank: every enrolment would move every zone. A hash: gaps vary several times over. |
| When a zone gets a stand-in | While fewer than two of its four keepers are present | Also after ten minutes, as the prototype did: hubs that began to count at different times disagree, and the operator can retire the box |
| How presence spreads | A bitmap for each epoch of a second, merged at each heartbeat | Records of absence, which grew from 20 to 1,800 bytes in 0.4.0 as hubs went missing |
| What a quorum is | Over a quarter of the list. Three quarters is a supermajority, which leaves no quorum to the rest. | A majority: the smaller side of every cut would label everything, though it can know all that is on its side |
| Which lists count | Every list that a phone may still hold, for 30 days or until the operator says that the boxes are off | The list at a phone's enrolment alone: a phone that never hears of a change would hold the quorum back for good |
| Addresses | A record from each hub, sent over certified links and compared by digest | Signed records: every hub would verify 4,000 signatures as it starts, and hubs are trusted to route anyway |
| Volunteers | Seats of their own that count toward no quorum | |

The rejections in this table were argued or [model-checked](labels.md). They were not built and measured.

## 4,000 boxes

Single runs on 16 machines of 8 cores, with every box started at once and then 32,000 phones at once.
Several changes went into most rows, so their gains are known only together.

| Build | Formed | Then |
| --- | ---: | --- |
| The list as first written | Not in 60 s | 800,000 packets a second |
| No probes to retest idle links, no chatter about catching up, and only the records that differ are fetched | 85 s | |
| Heartbeats echoed less, and dials paced | 52 s | 98.6% good. The worst 5 s after losing a machine were 75%. |
| Phones start before `init` | | Collapsed as the phones joined, at 1.4 million packets a second |
| [A window that narrows as round trips grow](repair.md) | 47 s | 99.93% good. The worst 5 s after the loss were 86%. |
| With deputies, news delivered first, and phones that call further seeds while they wait | 59 s | 99.905% good, and 63% in the worst 5 s. The phones took half as long again to join. |
| With shortcuts, and fewer calls to seeds | 50 s | 99.94% good, and 42% in the worst 5 s. The phones took over 5 minutes. |

[delivery.md](delivery.md) has the causes of the slower joining and the deeper dip, and the later runs.

## What the random schedules found

| Seen | Cause | Mended by |
| --- | --- | --- |
| A live box could not be asked, after half of 148 died | Both hubs that join its row and column to the keeper's were dead | A *shortcut*, dialled on demand. A hub keeps at most 32. |
| A second visit to an expert | A keeper that woke from a pause resent an ask under a query's id, which the expert had forgotten | No id is carried past the deadline, and an expired query starts no ask |
| A second visit to a volunteer | An ask was addressed by seat, and two volunteers claimed it | No ask goes through another hub to a volunteer that was lately out of touch. Barring all such ways cost a quarter of the answers at a dead end. |
| A new phone was not ready in 5 s | Its seed had been wiped, and knew no quorum | It calls another seed, once it has been given a poor roster |
| A former volunteer was not ready | As a hub on an island it had saved a roster of that island | The better roster is kept |
| Timeouts with no fog box | An unsure keeper handed queries to a fellow, and four mobile hops do not fit in 400 ms | It keeps a query that the fellow could not answer in time |

Wrong guess: the second visits were first put down to volunteers that carried an ask unnamed. Naming them
mended none, and made 45 of 1,600 schedules report a node on the path that had no record of the query.

## Left as it is

- Labels last 296 s after every hub has lost power. A resting phone's cut-offs are not on any disk.
- A phone can find only the boxes that it has been told of. One that was added during a cut, and is
  alone on its side, serves no phone that was out of touch.
