# What kept half-busy boxes down, once keepers answered for sleepers

## The problem

`python -m bench.triggers` slows every device until the boxes are half busy, and then strikes the city.
The router for deposits failed 7 of the small city's 18 runs. With second tries added, the full city (16 boxes and
1,000 phones) was 51% good before any trigger, and 0.2% good half a minute after a freeze of 2 s.

Each cause was found by counting every kind of message in each few seconds. Figures are from single runs, and
the causes were removed in this order, so each row includes those above it.

## The causes

| What was seen | Cause | Change | Afterwards |
| --- | --- | --- | --- |
| Three packets between boxes for each message | Resends after 30 ms, where queues were 10 to 60 ms long | A box resends a request after 110 ms, and a large chunk after 300 ms. | Not measured alone |
| A 2 s freeze cost 16 s of full processors | A zone was *needy* while its keepers were young, so every phone deposited everything, twice. | It is needy only if they are absent or say that they are not whole. A receipt from a table that was not whole no longer causes a repeat. | The small city is back from a restart in 5 s, not 24. |
| 1,000 pings a second for 200 questions | A slow reply draws pings to spares. Each is a resumption, which costs a box ten questions. | A box opens sessions for pings at 1% of its capacity. It tells phones its mean wait, which lengthens their patience. They make no second try from 65% load. | A calm city of half the size is 99.8% good. |
| 32,000 knocks a second, for ever | A phone with no home pinged all 16 boxes and 32 standbys each round, which kept the boxes too far behind to take a call. | Callers have [a short buffer](short-buffer.md). A phone that has lately heard a hub pings two. Standbys come later, a few at a time. | A freeze no longer keeps the city at zero. |
| 290 polls a second, and each record deposited twice | Slow keepers were taken for a second side. | No polls for keepers that reply, and few on a loaded hub | |
| Four boxes had 120 phones each, and four had 20. | Nearly half of the riders know the same zone best. | A box's load includes its processor. Advice avoids boxes with far more load or phones than others. | The full city before a trigger: 76% to 95% good |
| 500 new phones made 1,750 handshakes. | Tickets for spares were fetched at once. | Only from hubs under a third of their load | |
| A stand-in was still filling after a minute. | Phones repeated each record after 9 s, and entries gave it up after 10 s. A fetch of 1 MB was repeated each second. | While hubs are strained, entries wait 50 s, and repeats are spread over the second minute. Fetches back off. | One wave instead of three |
| An erased answer was served | The change waited behind that refill. | A record that takes answers back goes to the front. | |
| With half of the boxes lost, the rest stayed about 90% good. | They sent each other the lost boxes' share of heartbeats. Pings and check-ins came back whenever a load dipped under 65%. | A strained box sends fewer heartbeats, wants no acknowledgement of a view with no news, and opens no session for a ping. A question may wait 0.2 s, not 0.13. | 96%, with dips |
| 60 dials a second, long after that loss | Displaced phones kept asking for advice, and dialling the homes that it named. | They stay put while their hub is strained. | Back in 38 s, but one run of two fell again |
| That second fall | All those phones moved as soon as the strain ended. | A box counts as strained for 45 s more. Then an eighth of its phones may move at each check-in. | Back in 27 s |
| 500 new phones took 50 s to join. | A caller whose turn had come was put off again at 80 ms of lag, which two handshakes cause. | 160 ms | 31 s |

## Wrong guesses

- **That the short buffer for questions would be enough.** A phone that asks every 5 s checks in every 2 s, so questions are a small part of
  a box's work here. Most of what a trigger sets off is dials and deposits.
- **That the small city would show the causes.** With four boxes nothing is passed on, each phone has three spares, and no zone loses its keepers.
- **That the benchmark's "half busy" is fixed.** It is measured on the first 15 s at full speed. Each saving in a calm city slows every device further:
  from 34 to 61 times in the small city. In the full one it moved between 31 and 44, against 29 on 0.6.0.
- **That stand-ins wasted much by fetching from each other,** or that a smaller window between boxes would help. Neither change made a clear difference, and neither was kept.

## What is left

Five of the nine triggers miss the aim of 5 s on half-busy boxes.

- On seed 1, losing half of the boxes takes every keeper of the zone that most phones know. Two stand-ins must each read about 2.5 MB again,
  which takes half a minute on processors that are 40 times slower.
- 500 new phones each need two handshakes, and a deposit at every keeper. That takes about as long.
- After an outage, phones that stepped up as hubs must first retire, and their phones call the boxes again.
  One such volunteer stayed for 12 s, since its one call at a time went to crowded boxes for which it had no ticket. Two of its riders' changes took 13 s, and two replies pooled what one had replaced.
  Riders and volunteers now turn to a crowded box for which they have a ticket.
- All of this was tuned on seed 1, and no other was run at the full size.
