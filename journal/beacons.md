# What a phone's watch costs

## The problem

For 31 s after each question a phone must know which side of any cut it is on. It probed a home every
3 s, and each probe drew an acknowledgement: 22 packets, against about 10 for the question itself. In
Marrowford some 600,000 phones are in that state at any time, so probes were the commonest packet.

## The options

| Option | Packets after a question | Verdict |
| --- | ---: | --- |
| Probe every 3 s | 22 | As it was |
| Probe every 6.4 s | 10 | A prototype's. It breaks an inequality, and has the next row's fault. |
| The home sends every 5.2 s | 7 | Not built. An asker would miss cuts of up to 5.5 s, where it now notices those of 3.5 s. Two such cuts with a short gap can hide an offer for a whole grace. |
| Watch nothing, and label the next answer | 0 | Not built. Most of the city's phones ask again within the two minutes, so most answers would be labelled. |
| **The home sends every 2.65 s, once asked** | 11 | Chosen |

One direction is enough. A partition is symmetric. Under a block, what bounds an asker's reach is its
search for the hubs that its home misses, and it learns of those from the home. So a beacon is replaced by the
newer view when there is one. The rule for labels and its periods are unchanged, and so is the model check.

`python -m bench.network.costs`, with nothing else changed: a rare asker's question went from 44.5 packets to
37.7. Nine in ten of that town's phones are experts, which probe their agent once before they ask for beacons.

## What went wrong on the way

- A beacon cleared the phone's suspicion of a home that could not hear it. A keep-alive now counts for
  nothing while the phone awaits an acknowledgement.
- A phone that asks all the time chooses homes by round trips, which only probes measure. It asks for beacons
  only once it has been quiet for a period. We took a story's failure for this, but its cause was
  that a shunned home was retested only when the phone happened to wake.

## One slow keeper kept every phone awake

An expert may not sleep while its agent is overdue with a keeper, which could forget it. That was one flag for
all the agent's phones. Among thousands of boxes one is always slow, and nearly every agent owes it something.
In a join of 160,000 phones, probes and their acknowledgements went from 17,000 to 160,000 a second, and the
network never recovered. The flag is now set only for phones that know one of that keeper's zones. It was
not measured apart from [the changes to cut-offs](cut-offs.md).

## Ticks

Each beacon cost a whole tick of the phone, about 140 µs. A tick that has only to see that a beacon came now judges
the contact and sets its timer again. A rare asker's whole ticks fell from about 15 to 8.

## A home that dies while its phone is idle

A view waits until the phone next sends, so that it wakes no radio. An idle expert therefore sent its next question
to a dead home for up to 28 s: about 3% of questions after 6% of the boxes died.

| Option | Verdict |
| --- | --- |
| Tell every phone at once | Each death of a box would wake a million radios. Not built. |
| Probe before the first question | It adds a round trip to nearly every question in the city. Not built. |
| **The phone names its other homes, and is woken only for those** | Chosen, at one phone a tick for each hub, since each then moves. Not measured apart at scale. |
