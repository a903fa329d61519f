# What offers cost a city

## The problem

A phone has about 144 offers in 17 zones, and 42% of phones are among the six best for some context.
With 80,000 phones on real machines, offers were 32,000 of 85,000 packets a second. There were three causes.

| Seen | Cause |
| --- | --- |
| Checks and their answers were a third of the messages | Every offer of every phone was sent to a keeper at each join, at each return from a rest, and every 90 s. |
| More experts than there are, and growing under churn | A row holds only its six best. When one left, the row had no cut-off, and let in every phone that was checked. |
| Most deliveries said nothing new | The 30 s refresh sent each report whole, six to a packet, and a batch called at about five keepers. |

## The roofline

An agent's 500 phones live near one another, and share a few hundred zones. Cut-offs must be renewed
every 130 s, and each keeper must hear from the agent every 30 s. With 400 zones to check and 450 keepers
to refresh, that is about 4 packets a second for checks and 15 for the refresh. Changes add about 15. These
are estimates. Checking each phone by itself comes to about 150.

## What each change gained

`python -m bench.network.dense`: 16 boxes and 4,000 of the lab's riders, of whom 41.3% are experts. The figures are
for a phone and a minute, in the second 260 s of churn, and each is from one simulated run. Other work on
phones landed between the rows, so the counts of messages compare better than the packets do.

| Build | Treated as experts | `Check`s | Their bytes, both ways | `Deliver`s | Their bytes | All packets |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 49.2% | 0.71 | 401 | 3.10 | 1,120 | 29.1 |
| Agents share a zone's cut-offs, and rows keep theirs | 40.0% | 0.08 | 132 | 1.24 | 659 | 21.4 |
| Only changed cut-offs are sent | 40.1% | 0.08 | 20 | 1.25 | 661 | 21.3 |
| Resting phones call in three groups | 40.4% | 0.07 | 19 | 1.38 | 660 | 19.5 |
| The refresh sends checksums | 40.3% | 0.07 | 19 | 0.91 | 256 | 18.6 |
| The sweep moves once a second | 40.3% | 0.06 | 16 | 0.77 | 241 | 18.4 |

Seed 2 ends at 39.8% against a true 41.2%, and 160 phones to a road at 19.6% against 20.8%.

With no churn the groups halve the checks, from 0.06 to 0.03. The second row holds several rules, so we
took them out of the last build one at a time.

| Without | Treated as experts | `Deliver`s | All packets |
| --- | ---: | ---: | ---: |
| Nothing | 40.4% | 0.77 | 18.4 |
| A cut-off that outlasts a loss, and then falls by the gaps between the experts left | 43.2% | 1.18 | 20.8 |
| Waiting for a second loss before it falls | 40.8% | 0.78 | 18.5 |
| Counting an offer as known to all by context, and not by zone | 68.6%, and rising | 2.67 | 30.1 |

The last is a feedback. An offer counts toward a cut-off only once every keeper has had it for 10 s. When that
went by zone, one offer that was let in set back its expert's others there, which opened their rows too.

Among 16 boxes every keeper is a neighbour. So we also gave one agent among 520 hubs 210 experts in 266
zones, and counted the packets of one 30 s lap.

| Refresh | Packets |
| --- | ---: |
| Whole reports | 1,598 |
| Checksums | 1,209 |
| The sweep moves once a second, and a batch walks along the ring for up to nine stops | 698 |

Those last two were measured together. While a quarter of the city joined, nearly every cut-off changed between
two checks, and packing and unpacking them one by one took 15% of the hubs' time. They now go a segment at a time. For 760
changes, uncompiled, the keeper takes 98 µs against 368, and the agent 121 against 131.

## A few slow agents labelled every answer

After a quarter of the city lost 6% of its boxes, all hubs labelled. We suspected the experts that changed
agent, and batches that went by dead hubs. We simulated 384 hubs, gave 12 agents a city's load, and killed 6%.

| Added to each link | The least window | Keepers owed, at most | Hubs that label, of 360 |
| ---: | ---: | ---: | ---: |
| Nothing | 2 | 0 | 0 |
| 40 ms | 2 | 0 | 0 |
| 90 ms | 2 | 271 | 360 |
| 90 and 140 ms | 12 | 0 | 0 |
| 90 and 180 ms | **24** | 0 | 0 |

So the deaths alone cost nothing. The window narrows as round trips grow, and two batches at a time is less
than a city agent's usual work. Lists of up to 128 hubs keep the narrow window, since there a few keepers get all the batches.

## Why labels are still safe

No period changed. Cut-offs hold for `REST_S` from when the agent asked for them, so a phone that uses older
ones rests for less. However a cut-off is lowered, it is never above the third offer that every keeper has. `CutOffs` in `spec/` now
lets the runner-up be on any side when its agent checks, and `Rows` tries lost and newly risen offers too.

## A bug that sharing brought

When all of a row's experts published a lower confidence together, each was held back by the cut-off that
its own earlier offer had set, and rested. The context was then refused, with a label, for up to 100 s. Two
mutations that went uncaught showed it. An offer that is shown is now withdrawn only by cut-offs that were fetched
a grace after its phone last published. The figures above are from before this rule.

## Options not taken

| Option | Why not |
| --- | --- |
| Rests of 10 minutes | A prototype took 24% off idle packets, but after a total power loss answers would be labelled for 13 minutes. A keeper with an empty disk cannot know how long a rest was granted, so granting long ones only in old networks does not help. |
| Cut-offs of up to 30 s old for every phone | Built. Rests fell to about 100 s, and only 78% of an idle phone's time was in silences of two minutes, against the 95% that is tested. |
| Keepers hold offers for as long as their agent is present, with no refresh | An agent that restarts within 3 s is never absent. Its old offers would go on setting cut-offs that a new keeper does not wait out. |
| One pass for check and delivery | With shared cut-offs, most joins need no check. |
| Any hub as a phone's agent | Its phones would span thousands of zones and share none of them. So the agent is a keeper of one of the phone's roads. |

## Wrong guesses

We expected 76 to 89% of phones to be treated as experts, as in 0.4.0. This benchmark already gave 49%, and
real machines 48%. And we took the loss of one expert for the main danger, but taking out that rule
costs far less than the feedback above.

## What is left

- One agent that is overdue with a few hundred keepers fills the filter of owed keepers, and all hubs label.
- In the whole city, before the last few of these changes, 46% of phones were treated as experts in the calm, 53% in
  the storm, and 56% after the loss. The true share there was not measured.
- While a city joins, its rows have no cut-offs for their first 10 to 40 s.
- A resting phone's call is still about a dozen packets every two minutes.
