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

[The manual](../docs/faults.md#sick-boxes) has the benchmark's figures.

## What failed

- Remembering each stranded zone for 130 s. In a new network every phone waits for its first receipt, so every account named every zone.
- A link to a box with 3 s of queue. No handshake lasts that long, which is why there are warnings.
- Letting any empty account cancel a warning. The model `Apart` found a box that warns, loses track, and then gives a short and empty account. Only one that covers the last 130 s cancels now.
- Calling an entry slow by its views alone. A van with a long import queued behind its own deposits, and changed entry three times.
- Leaving a new network's hubs because they lacked two thirds. Live phones then had eight links, and closed some under an ask.
- Closing a link before taking a zone back. One phone of 40 left a zone in an account, and that box's warnings then labelled 74% of the answers.

## What the model does not show

It takes a stranded device to have told the box within 5 s, and a warning to get through wherever a ping's answer does. It has one expert and one zone.
Its sizes in CI have links or nudges, and not both. Both together hold in 128,514 states, which takes three minutes. Islands did not finish in 45 s, and were not run longer.
The accounts between hubs of two protocols, a box's own zones, and backlogs have only stories.

A phone whose only box is too slow for any handshake has no receipt, and boxes that ask do not label for it. That is so without accounts too, and is [bug 1820](bugs/1820-phone-behind-a-slow-box.md).
Four of the 80 schedules of `--sick` failed so. Three failed alike without accounts: 25066 and 25077, each with a missing label, and 25003. Seed 25004 had two late receipts, and passed without accounts. It passes now.
