# When to vouch for an answer

## The problem

An unlabelled answer must be within 10% of every offer that was within reach for 10 s in the last two
minutes. A keeper cannot tell a dead expert from a cut-off one, and a new keeper knows of neither.
Labelling everything is safe and useless, so the aim is no missing label with few needless ones.

## The rule

Distrust by default. The paragraph is at the top of `routing/labels.py`.

| Option | Outcome |
| --- | --- |
| Vouch for the best live entry | Misses labels in every partition. The checker's tests plant it. |
| Trust by default, with a patch for each cause of doubt (to 0.3.0) | Superseded. It was cheap in labels, 7 to 23% in `blackout`, but random schedules found about twenty holes and seven stayed open. |
| Vouch only with a majority of hubs | Rejected by argument: with 60% of the boxes dead, everything is labelled. |
| Unbroken contact on every link, and nothing else | Labels a rider at each change of home, and an expert can never sleep. |
| The same, with a quorum of a quarter and *calm* at four fifths, by the capacity of the hubs that each had heard of (0.4.0) | Superseded. It assumed that hubs agree on who the hubs are. They did not after a long cut among volunteers, past 81 hubs, or when a box was added while a phone was off. Each gave missing labels. |
| A quorum of over a quarter and a supermajority of three quarters, counted on every list in use | Chosen. Any two sides count on one common list, so the two exclude each other at any size. |

These parts of 0.4.0's rule are superseded too.

| Was | Is |
| --- | --- |
| A recruit had no say for 130 s | Volunteers never vote, and may vouch like any keeper |
| A hub judged by a sample, and needed nine tenths | Each hears every hub's bit in each epoch |
| Only a steady keeper caught up, from a sure one | It catches up at once, and inherits the time at which its giver may vouch |
| An unsteady keeper waited anew on meeting any hub | Every hub notes when others come back while it lacks a supermajority |
| Six offers known to all set a bar | Six set a cut-off if three are known to all, and the third is remembered when one falls |
| Delivery within the grace was assumed | A home that is overdue says so, and keepers label |

## How it is checked

| Option | Outcome |
| --- | --- |
| Spin or TLC | Not built. The model would be a second copy of the rule, and pytest would need another program. |
| Search the whole router | Not built. Its links, timers and random draws leave no two states equal. |
| Search the shipped source, inside small models | Chosen: `spec/`. A clause is taken out by editing the source's text as it is loaded. |

The models are split along the argument, and the largest has about 130,000 states. A keeper's giver
is assumed to keep exactly the promise that the keeper is shown to keep. So one keeper is searched and
not two, and the claim holds along any chain of handovers.

## What was wrong with the first draft of this rule

A second reading and the models found these. The figures are simulator seeds with missing labels, of
12, before the change. None had any after it. The others were not reproduced in the simulator.

| Counterexample | Seeds | Change |
| --- | ---: | --- |
| An asker reaches a blocked-off box for 10.5 s, and then the box dies. It finds the second side late, so its silence looks usual. | 12 | A second side that took finding, and lasts 1 s, is a break. |
| A phone joins through a wiped seed on an island. It is ready with a roster of one, and never finds the rest. | 12 | Joining needs a roster of a quorum. |
| A box is retired during a cut. It has a quorum on its old list, but rosters drop it, so experts that cross over never find it. | 11 | Rosters are drawn from every list in use. |
| An asker and an expert are cut off for 4.6 s, then with their home for 5.5 s. The home claims its supermajority for 3 s more, which splits the silence in two. | 11 | When that home admits the loss, contact that rested on its word breaks. |
| The same pair for 4.6 s, then the keepers for 5.6 s, then the expert and its home for good. 0.4.0 left this open. | 1 | A short absence is forgiven only if the hubs that went with it come back too. |
| A stale supermajority of 3 s and a forgiven silence of 7.2 s exceed the grace. | | An asker forgives 6.6 s. |
| A home is overdue with one keeper, and dies. Its offers set cut-offs at the others for 293 s, and that keeper labels for 130 s. | | Only a home that owes nobody makes an offer known to all. Trouble restarts a tenure that is unsure, and long trouble any. |
| That home's experts sleep on, and count for longer than the keeper labels. | | They may not sleep while it is owing. |
| A box is retired and enrolled again, which rewrites the list's past. Three of five boxes then have a supermajority, and the other two a quorum. | | The list keeps the gap. |
| Above 100 hubs, one that is far behind was tolerated, though its phones did not move. A hub with an old list delivered to the old keepers. | | Such a hub says that it owes every keeper. |

What these changes cost in needless labels was not measured apart.

## What stays open

`spec/README.md` states the assumptions. `Piles` shows where the last one is needed. With cuts of 3 s,
or with 3.5 s for an expert to find a home and deliver, it has counterexamples. So it has among 403
hubs when a cut heals for half a second. Closing the first two means forgiving nothing. Closing the
third means that one flapping box of thousands labels the city.

A phone that joins is held to a roster of a quorum, and not to a complete one. With that, no phone
would be ready while over a quarter of the listed boxes had yet to be installed.

## Needless labels

These are from 0.4.0's rule, in simulated runs of `blackout-60` with 200 devices and 20 boxes, on seeds
7 and 8. Both choices still stand.

| Rule | Needless labels | Points added by the asker | By a keeper that is not sure |
| --- | --- | --- | --- |
| No introductions | 37.2 and 42.6% | 23 and 27 | 4 and 7 |
| A trusted home introduces the homes that it trusts (chosen) | 29.8 and 28.5% | 16 and 10 | 4 and 8 |
| The same, with six keepers for four | 26.4 and 25.1% | 13 and 10 | 4 and 5 |

An introduction is as sound as relaying through that home, and the model checks it. Six keepers would
enlarge every table by half, for three points.

## Wrong guesses

- That plain schedules find holes. A stale keeper is nearly always right anyway, so offers must rise
  during cuts. Code that had passed 2,000 plain schedules failed 2 of 1,200 such ones.
- That a keeper may be sure again once every lost neighbour is back. It was unsound on 10 of 10 seeds:
  an expert can join the other side, and be cut off there, without ever meeting this keeper.
- That "the network is new" can be guessed. A wiped seed looks the same.
- That a keeper which a home has given up on has had a break. It may have had a quorum of its own.
- That an offer which a keeper has held for 10 s has reached every keeper. Its home may be gone.
- That a clause with no counterexample at the small sizes is needless. With the clauses on suspects
  cut down so, three of the four larger sizes of `Piles` broke.
- That a smaller model is only a weaker check. With the two minutes cut to nothing, the model of
  cut-offs held because no keeper ever vouched. Its clauses showed that, by having no counterexamples.
