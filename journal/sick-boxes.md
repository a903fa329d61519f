# Boxes that are sick, and not dead

## The problem

A dead box of four cost no label. One that was slow, stalling, half alive or on another protocol had nearly every answer labelled ([1620](bugs/1620-half-alive-box-labels-everything.md), [1621](bugs/1621-shut-door-labels-every-box.md)).
Three separate rules did that: a witness at the phone, a shut door's marks, and a flag in the heartbeats. All three guarded against one thing, an expert that can reach only that box.
That expert is real under the promise, so the rules could not just be dropped. But they assumed it, and it is nearly never there.

## The decision

**The expert must say that it is there.** A device with no receipt already searches for every side. It now also tells each one which zones it is stranded with.
The box then knows what it may be hiding, and gives that as an *account*: to phones in its views, to hubs of another protocol in `Speaks`, and as a bare warning by a nudge if no link can be had.
With no account the old rule holds. `routing/apart.py` has the rule.

| Option | Result |
| --- | --- |
| Ignore a ping that is answered late | Rejected on paper. It covers only slow boxes, and leaves out the label for a phone that has no other. |
| A box that is alone plays dead | Rejected on paper. A phone on its island could not find it, and a real box always has offers of its own. |
| Never mark others for a shut door | Labels fell from 100% to 1% in a trial, but a stranded expert's label goes too. |
| Accounts | Kept |

## What each step gained

These are from one story of 4 boxes and 16 phones, as the share of answers labelled or missed 20 s after the fault. Each row adds to those above it.

| Step | Half alive | 3 s round trip | 6 s round trip | Starved |
| --- | ---: | ---: | ---: | ---: |
| Accounts and warnings, each zone remembered for 130 s | 100% | 35% | 100% | 45% |
| A device takes back what has had a receipt. A phone tries a spare when its entry is slow or alone. | 100% | 0% | 0% | 35% |
| A lone box is asked only where it may know more. A box whose input waits 200 ms is left, though it says that it is full. | 0% | 0% | 0% | 0% |

## The benchmark

`python -m bench.sick_boxes` is simulated. These are the shares missed and labelled in the 150 s after the fault, with 40 phones. The first two columns are means of three runs. The third is one run, with 22 more boxes dead.

| The box is | 4 boxes | 20 boxes | 200 boxes |
| --- | ---: | ---: | ---: |
| Dead, restarting every 20 s, or on another protocol | 0.0%; 0.0% | 0.0%; 0.0% | 0.0%; 0.0% |
| In reach of phones only | 0.0%; 0.1% | 0.0%; 0.0% | 0.0%; 0.0% |
| Frozen for 4 s in every 5 | 0.0%; 0.0% | 0.0%; 0.0% | 0.0%; 0.0% |
| 3 s away, there and back | 0.1%; 0.0% | 0.0%; 0.0% | 0.0%; 0.0% |
| 6 s away | 0.1%; 1.3% | 0.0%; 0.7% | 0.0%; 0.0% |
| Running only for instants | 0.3%; 1.5% | 0.3%; 0.0% | 0.2%; 0.0% |

## What failed

- Remembering each stranded zone for 130 s. In a new network every phone waits for its first receipt, so every account named every zone.
- A link to a box with 3 s of queue. No handshake lasts that long, which is why there are warnings.
- Letting any empty account cancel a warning. The model `Apart` found a box that warns, loses track, and then gives a short and empty account. Only one that covers the last 130 s cancels now.
- Calling an entry slow by its views alone. A van with a long import queued behind its own deposits, and changed entry three times.
- Leaving a new network's hubs because they lacked two thirds. Live phones then had eight links, and closed some under an ask.
- Closing a link before taking a zone back. One phone of 40 left a zone in an account, and that box's warnings then labelled 74% of the answers.

## Old phones

A phone of 0.8.0 cannot say that it is stranded, and the first version left out its label ([1860](bugs/1860-old-phone-at-a-busy-box.md)). A box now takes an old caller that keeps knocking, and gets no link, for a stranded one.
A knock shows its age by one byte of its padding, which no earlier release reads.

No rule at that box can be exact. An old phone that has a good box pings a missing one just as a stranded phone does. The label was preferred.
These are the shares labelled for new phones and well boxes, from 10 to 60 s after the fault. There are 4 boxes and 40 phones, and two seeds gave the same figures.

| The box is | No old phone | 20 old phones |
| --- | ---: | ---: |
| Half alive, 3 s away, starved, or too busy for new handshakes | 0% | 0% |
| Frozen for 4 s in every 5 | 0% | 100% |

The old phones there are today's, with bare knocks and no nudges. They still leave a sick entry, so real ones may cost more.

| Option | Result |
| --- | --- |
| The old rule whenever any old phone is known | Rejected on paper. A real fleet always has one. |
| A new phone sends a nudge to show that it is new | Rejected on paper. It adds packets for a box that is already busy, and losing one would label everything. |
| Boxes tell each other which addresses they serve | Not tried. It could end the needless labels, but spreads riders' addresses. |

## What the model does not show

It takes a stranded device to have told the box within 5 s, and a warning to get through wherever a ping's answer does. It has one expert and one zone.
Its sizes in CI have links or nudges, and not both. Both together hold in 128,514 states, which takes three minutes. Islands did not finish in 45 s, and were not run longer.
The accounts between hubs of two protocols, a box's own zones, and backlogs have only stories.

A phone whose only box is too slow for any handshake has no receipt, with or without accounts. That box now has every keeper label for it ([bug 1820](bugs/1820-phone-behind-a-slow-box.md)), which the model does not cover.
Four of the 80 schedules of `--sick` failed so. Three failed alike without accounts: 25066 and 25077, each with a missing label, and 25003. Seed 25004 had two late receipts, and passed without accounts. It passes now.
