# When to vouch for an answer

## The problem

An unlabelled answer must be within 10% of every running node's offer, even a node that has been cut
off for two minutes. A keeper cannot tell a dead expert from a cut-off one, and a new keeper knows of
neither. Labelling everything is safe and useless, so the aim is no missing label with few needless.

## Options

| Rule | Outcome |
| --- | --- |
| Vouch for the best live entry | Misses labels in every partition. It is one of the bugs that the checker's tests plant. |
| Vouch only while a majority of the neighbouring hubs is in reach | Rejected by argument: when 60% of the fog boxes die, every survivor would label everything for two minutes. |
| Doubts, handed on with each zone | Chosen. A keeper is sure if it can trace its knowledge back to a sure keeper. |

The small side of a partition is told by the *experts* that a keeper has lost, and not by the hubs.
A blackout takes hubs and leaves phones, while a partition takes both.

## What the random schedules and the review found

The first version passed 190 of 200 random fault schedules. Each of these gave a missing label, and
each is now a test.

| Hole | Fix |
| --- | --- |
| A hub restarted so quickly that its idle experts still held the old link, and ignored news of it. | A card carries a number drawn at each start. Hearing a new one makes the old link suspect. |
| An expert lost one keeper's link and never redialled. The doubt lapsed, and the keeper vouched wrongly from then on. | The expert redials, and a keeper renews doubts from its fellows. |
| A runner-up became the best while linked to only some of the keepers. | It looks for the keepers whenever it becomes an expert in a zone. |
| Runners-up believed a bar for 180 s, but a keeper with nobody to ask was sure after 122 s. | Bars last 120 s. |

One more hole showed only on several machines, once in 2.1 million questions. An expert's offer rose
during a partition. Just after the heal, an asker from the same side, for which that offer had long
been reachable, asked a keeper from the other side. No keeper could have known. So a link that comes
back from a long silence carries no vouching for 10 s. Distrusting *every* hub after a heal would be
simpler, but would label all answers for 10 s each time that one fog box was paused.

## Schedules with rising offers

Two thousand schedules had missed that hole because only 20 batches of trips arrive in each, so a
stale keeper was nearly always right anyway. In the `--rising` schedules each road's expert is
overtaken five times, half of the faults are partitions, and the 16 s after a heal get four times the
questions. The code that had passed the plain 2,000 missed labels in 2 of 1,200 of these, and in 3 of
200 at four times the size.

| Hole | Fix |
| --- | --- |
| In the first second after a heal, an asker dialled a keeper from the other side that it had never linked to. Neither end had a silence to remember. | Wariness travels with the news of a hub, in `Cards` and `Found`. An address that had not been answering counts as a silence too. |
| A phone stranded for two minutes retried its standbys every 20 s. After the heal some of them were its keepers, and the pause held up its offers for 12 s. | Each caller of `dial` waits only its own pause. |
| A dial was still being resent when the cut healed, and so never counted as unanswered. | A dial that takes over 1 s counts. |
| A keeper lost 60% of its packets for 14 s. Its expert resent one chunk of the stream a try, so three chunks took over 11 s. | While the peer is still heard, each try resends the whole window. |
| A keeper came back from the small side of one cut while another still parted it from its fellows. Its experts returned, so it was sure again, and passed that on. | Having been on the small side, with hubs lost, it starts over. |
| A new keeper with nobody to ask was sure after 122 s. An expert had been cut off 9 s into that wait, before it could offer. | The wait, and doubts that are handed on, last 10 s longer. |
| A keeper woke from a pause and caught up, but kept an expert's old offer, since first-hand word outranked hearsay. | While it is unsure, higher hearsay becomes a doubt. |
| Two idle phones were cut off together for 10 to 13 s, between two idle probes. A story found this, and no schedule did. | An idle phone probes one hub every 5.5 s, and all of them if that one is silent. |
| A keeper restarted on the asker's side of a cut, and at the heal caught up from a sure keeper on the other. Its own link to the asker crossed no cut, so it vouched at once. Seed 20124 at four times the size. | Sureness that crosses a wary link waits until the wariness ends. Needless labels rose by 0.2 to 0.4 points in `blackout`, and by 0 to 3 in the world of 27 phones below. |

Seed 1084 at four times the size missed labels at `4d6f703`, and passed at `ee3803a`.
Traced, it is the fifth hole: `f1` came back from 34 s on a small side while a second cut hid its
fellows, was sure again, and passed that on to new keepers.

Other ways to close the first hole, rejected by argument:

| Rule | Why not |
| --- | --- |
| Every new link is wary for 10 s | A rider who opens the app and asks at once would always get a label. |
| A keeper that has lost a hub is wary of all new links | Among 4,000 boxes, nearly every keeper has lost one lately. |
| A node that hears of a reunion becomes wary as a whole, and says so | Relayed `Find`s would carry one paused box's return across the city. |

## Offers that came too late

A keeper may vouch only because every reachable expert's offer arrives within 10 s. Sweeps at four times
the size found three ways in which one did not, none of which needs overlapping cuts.

| Seed | Hole | Fix |
| --- | --- | --- |
| 53012 | A phone was wiped and volunteered. An expert still held a link to its former self, as a leaf, and so did not dial it until an idle probe failed, 15 s later. | News that a linked leaf is a hub earns it a probe. |
| 53044 | An expert released its link to a keeper in the tick in which it asked that keeper for bars. Each later search went through a relay to a hub that was cut off, and only a search's origin probed its hop. | The link is kept until the answer. A relay probes a hub that has not answered in 0.3 s. |
| 55176 | Seven searches in a row were lost. With a keeper linked, the pause had grown to 30 s, though nothing had been offered to it. | The pause stays near 4 s until the first answer. |

Probing at once, as the origin does, was rejected by argument: searches are most of a large city's
upkeep, and nearly all are answered.

| Commit | Schedules with `--rising --scale 4` | Missed a label |
| --- | ---: | ---: |
| `becd7e4` | 400 | 2 |
| With the first two fixes | 2,000 | 1 |
| With all three | 1,800 | 0 |

One of those 1,800 never settled. Among 40 hubs, three phones judged from a few wide spans that the hubs
were few, dialled the rest, learnt better, and released them again. They now count the hubs heard of too.

## Being sure sooner after overlapping cuts

Starting over has a price. In a world of 27 phones with overlapping cuts, every keeper had been on a
small side, so none was left to catch up from. Needless labels on five simulated seeds rose from 21-24%
to 25-85%. We kept it, since a needless label breaks no promise.

We tried letting a keeper that was sure before the cut be sure again 10 s after every neighbour that
it lost is back, having asked its fellows once more. These are eight simulated seeds of
`python -m bench.audit.awkward`, on a generated map.

| Rule | Needless labels, seeds 1 to 8 |
| --- | --- |
| Start over (kept) | 84, 61, 44, 64, 64, 64, 74, 58% |
| Sure once everyone is back | 46, 42, 39, 36, 47, 36, 35, 42% |

It was rejected, because it misses labels that starting over does not. An expert joins the other side
during the cut, so the keeper never meets it. Then that expert is cut off, and the hub that took its
offer restarts. Everyone that the keeper lost comes back, and none of them knows of the offer. The
story failed on 10 of 10 seeds with the rule and on none without, and is now a test.

| Stricter rule | Why not, by argument |
| --- | --- |
| Lost hubs must return without having restarted | A hub may have handed the zone to a volunteer that is now cut off with the expert. And in this world a hub is killed during the cut, so little would be gained. |
| All the zone's former keepers must have merged what they know | The same: the offer may have gone only to keepers that were recruited during the cut. |

A safe rule needs every returning hub to say whom it has lost in turn, and that it has forgotten
nothing. Even that would leave about 30% here: the cuts and the wary 10 s after them fill 30 of the
world's 75 s.

## An asker that changes sides

Both sides of a cut can stay sure, if each keeps most of its experts, and the large side always does.
An offer rises on one side. A second cut then hides the expert and that side's keepers, and the first
heals. The asker was wary for 10 s, and then trusted keepers that never heard of the offer. A story
showed this on 30 of 30 seeds. So did seed 21288 at four times the size, the only one of 1,600.

| Rule | Outcome |
| --- | --- |
| A keeper is unsure after a reunion while any hub is still lost | Rejected by argument: one dead box and one paused box would label all their neighbours' zones for two minutes. |
| An asker stays wary for two minutes after any long cut | Rejected by argument: every rider out of a tunnel would get labels for that long. |
| An asker labels the zones of a hub that it heard during another hub's silence, and has lost since | Needless labels in `blackout` rose from 8, 10 and 18% to 23, 33 and 33%, since boxes that restart looked like a healed cut. |
| The same, unless the silent hub restarted | Chosen. On five seeds they rose from 8.8, 36.5, 8.0, 10.1 and 18.1% to 11.0, 37.2, 10.4, 11.4 and 20.6%. |

The hole stays open for an asker that had no link to a keeper of the zone on its own side, as in a
large city or on a side with no hub, and for one that has restarted.

## Spare keepers

A zone that loses all three keepers is labelled for two minutes. When 12 of 20 boxes die, that is 19%
of the line on average, but it depends on which 12, and on where the questions fall. So `blackout`
passed its limit of 30% needless labels on some seeds and not on others. These are eleven seeds of it,
simulated with 300 devices and 20 boxes; the middle row has eight.

| A fog box holds offers for | Needless labels, mean and worst | Largest table, as a share of known contexts |
| --- | --- | --- |
| Its own three gaps | 20.1% and 31.4% | 26 to 43% |
| Half a gap more on each side | 14.2% and 20.3% | 32 to 48% |
| A gap more on each side | 12.2% and 22.6% | 36 to 48% |

The last was chosen, with its cap lowered from 30% of the line to 25% to keep tables clear of half the
city. It applies only on short lines. Among thousands of boxes the share lost hardly varies, and each
spare keeper would cost every expert a link.

On 1,000 real processes, `blackout` with seed 9102 was then run three times each, alternating with
0.1.0. Needless labels fell from 14/28/23% to 7.6/7.6/7.2%. The good share did not move: 94.9/94.1/95.9%
against 95.5/95.2/94.0%.

## Wrong guesses

- That "the network is new" could be a generous window. Any window longer than the 10 s that news is
  given to travel lets an early blackout go unlabelled.
- That a restarted fog box could report ready once it had joined. An operator who restarted two boxes
  in turn, waiting for each to be ready, got two minutes of labels. It now waits until it has caught
  up, for at most 2.6 s.
- That a test which passes shows that a woken expert is found in 2 s. It passed on its one seed and
  failed on 20 of 40 others: packets that had waited out the pause made dead links look fresh.
- That renewing every doubt would be cheap. Most came from catching up and were already matched by a
  first-hand offer. Asking about all of them cost 29,000 messages in four seconds in `weak-hubs`.
