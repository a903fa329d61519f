# The last checks of 0.9.0

## The audit

A tester who wrote none of the code listed the promises, recorded what riders got from real processes under faults, and judged the record. Another repeated that after the last changes to routing, on fresh seeds.
The second pass's four whole runs have 123,919 replies, and none broke a promise. A fifth run stopped at once on a fault in the Python client, which is fixed.

### Method

Each device is a process, compiled, on city links. Questions and routes are uneven, by Zipf's law. Sleeping phones wake and bring better trips, phones erase the two hottest roads again and again, and an operator posts notices on three roads.
Riders also ask through the TypeScript client, except in the second plan. The devices, the load and the record's format are those of `bench/audit`. The plans, the wires and the judge are the tester's own scripts, and are not part of the project.

| Plan | Network | What happens |
| --- | --- | --- |
| Faults | 14 boxes and 19 phones, five of them on TCP | UDP is blocked and freed. Phones are cut off, restored and wiped. Boxes are slow, lossy, frozen, cut off and killed among writes, and return with old and empty disks. |
| Volunteers | 4 boxes of capacity 15, 3 relays and 16 phones | 200 questions a second come for over three minutes, which is past capacity on purpose. The volunteers are cut from the boxes, one is paused and one killed. Then all boxes are cut off. |
| Upgrade | 20 boxes and 17 phones, begun on 0.8.0 | Boxes move two at a time, and get eight keepers. Backups of 0.8.0 and empty disks return, and boxes are killed and paused. Five phones move at the end. |

### The promises

| Promise | Checks in the second pass |
| --- | ---: |
| One reply, in time, with a listed reason. No node twice, within the hop limit, and no rider's phone named. | 123,919 replies |
| An answer has the tags that its node offered, rests on three trips, and has a true age | Every answer. The tags of an asker's own are left out. |
| An unlabelled reply has a voucher, and is within 10% of each offer that counts | 45,504 replies |
| In stable periods, 90% of answers are near the best | 99.66% in the worst run |
| An acknowledged trip outlasts kills and an upgrade | 16,340 trips, and 273 readings of a disk |
| From 10 s after a receipt, what it replaced is not shown, pooled or nearby, but for the contract's labelled three minutes. It leaves the disks in a minute, and an erase outlasts a restore. | 150 erases, and one restore |
| In calm, repeats and copies delay a change by 1 s, or 3 with a label | The latest unlabelled one was 0.69 s after its receipt. |
| Riders have the last notice in that time, it ends on time, and phones of 0.8.0 get the label | 480 notices and clearings |
| Offers come in 2 s, starts in 5 s, and in calm receipts in 10 s | Each one |
| The TypeScript client ends by its deadline, sends a question to one box, leaves a box that is down, and throws for a fault only from `trip` | 9,864 calls |

### Every run

| Pass | Plan | Code, seed | Replies | Good | What broke |
| --- | --- | --- | ---: | ---: | --- |
| 1 | Faults, with 15 boxes and fewer hot questions | `93e16ec2`, 6811 | 18,229 | 97.9% | Nothing |
| 1 | Volunteers, with a surge of 55 s | `93e16ec2`, 6812 | 22,981 | 43.8% | Nothing |
| 1 | Upgrade, three at a time | `93e16ec2`, 6813 | 30,469 | 94.2% | 223 replies were late, since the script waited to connect to a paused box. Three TypeScript calls were 25 to 254 ms late. |
| 1 | Upgrade | `3b4ca561`, 6821 | 30,426 | 98.7% | One TypeScript call was 28 ms late. |
| 1 | Volunteers | `3b4ca561`, 6822 | 41,875 | 63.4% | Nothing |
| 1 | Faults, with the TypeScript client of `21c23a47` | `3b4ca561`, 6823 | 26,022 | 97.4% | Nothing |
| 2 | Upgrade | `7479f1ce`, 7431 | 229 | | **It stopped after 15 s,** since nodes of 0.8.0 refused every `trip`. |
| 2 | Faults | `7479f1ce`, 7432 | 26,070 | 97.0% | Nothing |
| 2 | Volunteers | `7479f1ce`, 7432 | 41,855 | 75.2% | Nothing |
| 2 | Upgrade, with the refused field taken out by the script | `7479f1ce`, 7433 | 28,014 | 99.2% | Nothing |
| 2 | Upgrade, with the mended Python client of `75914219` | `7479f1ce`, 7434 | 27,980 | 99.1% | Nothing |

The first pass had two shared cores. The second had four, with two networks at once, and simulations at the lowest priority. `75914219` differs from `7479f1ce` in the product only by that fix.

### Findings

- **The Python client's `trip` failed at every node of 0.8.0.** Between the passes it had begun to send `explain: false`, a field that they refuse. A route now leaves out its defaults, and in the last run such nodes served 254 routes. It was never released.
- **The TypeScript client stayed with a box that was ready, but cut off or slow.** That was fixed in the first pass. Its timeouts beside slow boxes fell from 46 to 5, and were 3 in the second pass, each on another seed.
- **Four of 13,471 TypeScript calls were late in the first pass,** while restarting boxes filled both cores. In the three that were looked at, the rider's own loop had stalled for 55 to 64 ms. None was late in the second pass, which fits that cause but does not prove it.
- **Volunteers vouched only in the second pass.** In the first their own riders asked nothing, and an idle volunteer labels. Now they vouched for 3,983 answers, and all kept the promises. The last was asked 0.55 s after they were cut from the boxes.
- **A phone on TCP fares badly past capacity,** which breaks no promise. It got 15 to 29% good answers where all got 44 to 75%. It reaches only boxes, so it cannot use volunteers.
- **Slow boxes cost the most.** With three of the 14 slow or lossy, 89% were good in the second pass and 95% in the first. Most misses were refused as `timeout` or `expert_lost`.
- In the second pass's faults, 143 questions were refused as `unknown` though an offer stood. The 135 that were looked at came within 1.2 s of a new offer, and the promise allows 10 s.

### Can the judge fail?

It caught all 18 faults that its author planted in the records. One of those showed nothing, since the check of 90% can also fail on a single sound question.
The second tester planted that one anew, and one for each of the 11 other checks of replies and calls. Each was caught, and its untouched control passed. These weaknesses remain:

- A pool is checked only by its count of experts, so an erased one could hide behind another that is left out.
- Repeats are allowed 0.5 s more than the manual says, and the end of a notice 2 s.
- A voucher must be named, but need not be on the path. Visits that `path` does not show are not seen.
- The checks of disks, starts, offers and receipts are made as the run plays, and no fault was planted in what they read.
- Labels last 130 s after a fault, so missing ones are looked for among fewer replies late in a run.

### Not covered

- Over 20 boxes, so neither the bridges of [bug 2960](bugs/2960-seeds-too-busy-to-let-a-city-in.md) nor several cells. Networks with no box, and the share of offers that one box holds.
- Loss of power, as processes were only killed. Wrong clocks, mobile links and a real browser. TCP's loss and cuts are imitated by holding bytes up.
- The contents and timing of packets, and so most of the promise of privacy. The 10 s of a change that has no receipt.
- Revocation, editions, the enrolment service, closed roads, the arithmetic of routes, and transit. [The audit of the third stage](audit-of-stage-3.md) had some of these, on earlier code.

## 5,000 fresh schedules

These were chosen before any was played. None has small cells, since [several cells](cells-built.md) are not shipped.

| First seed | Count | Options of `bench.schedules` |
| ---: | ---: | --- |
| 960000 | 1,000 | None. They draw up to 284 boxes, and 105 of them over 100. |
| 961000 | 750 | `--most-boxes 20` |
| 962000 | 1,000 | `--most-boxes 20 --sleep` |
| 963000 | 1,000 | `--most-boxes 20 --sleep --routes` |
| 964000 | 1,000 | `--most-boxes 20 --deposit-s 0` |
| 965000 | 250 | `--most-boxes 12 --sick` |

**43 failed, on `7479f1ce`, where the aim is at most 10.** That is 9, 6, 10, 7, 4 and 7 of the rows above. For 0.8.0, whose schedules had at most 20 boxes, 33 failed.
Every schedule gave a verdict, and none crashed. None of the 43 has a missing label or a lost observation. Seven served an answer or opinion that had been replaced or erased, each time with a label or in a refusal.

A cause is *traced* if the packets or the nodes' state show it. It is *matched* if the faults in force and the times fit a known bug, and the packets were not followed to the cause.
Each seed takes the options of its row above. No failure was mended, and six are new bugs: 3000 to 3003, 3020 and 3021.

### Replaced answers, and missed ones

| Seeds | Breach | Cause | Bug | Evidence |
| --- | --- | --- | --- | --- |
| 962015 | `superseded` | A box was paused during an erase, and woke as all others paused. The phone had restarted, and so forgotten its withdrawals. | 3000 | Traced |
| 962104 | `outdated_pool` | A waking phone dropped a new box's address as stale, and then reached no box for 72 s. | 3001 | Traced |
| 962923 | `outdated_deposit`, `outdated_pool` | Two boxes were added on two sides of a cut. One ignored the rosters that named the other, so they met 28 s late. | 3003 | Traced |
| 961363 | `outdated_pool` | The one packet with a new box's address was lost between two cuts. The second left the phone with that box alone. | 1507 | Traced |
| 961679 | `outdated_pool` | Two boxes were added on two sides of a cut, and then cut off together. They never met. | Limit 86, though the judge does not excuse it | Matched. That nobody there knew both is inferred. |
| 965147 | `outdated_pool`, `late_receipt` | The phone reached only a box with a round trip of 3 s. | 1820 | Traced |
| 962863 | `outdated_deposit`, `outdated_pool`, `late_receipt` | As a cut healed, the phone and the box that had its change lost 60% of their packets for 14 s. | 967 | Matched. It passes without the loss. |
| 962519 | `unrecovered` | Six of eight keepers were restored while a phone rested. Its views did not change, so it did not deposit again. | 3002 | Traced |
| 962801, 963945 | `unrecovered` | Most keepers were wiped or restored while the expert was idle. | 1119 | Traced |
| 961364, 961499, 965169, 965189 | `unpooled_offer` | Replies lack the opinion of a box that the askers reached, and the keeper did not. | 2302 | Matched |

### Late receipts

| Seeds | Late by up to | Cause | Bug | Evidence |
| --- | ---: | --- | --- | --- |
| 960240, 961400 | 3.0 s | Most boxes lose 60% of their packets for 14 s. | 967 | Matched. Each shrinks to that burst. |
| 960568, 960659, 960761, 960829, 962332, 963220, 963763 | 4.4 s | The depositor or its keepers lose as much, mostly beside a cut, a pause or starving. | 967 | Matched |
| 960688, 962088, 964543 | 0.6 s | A receipt is due after a cut, while other boxes are cut off again and again. | 967 | Matched |
| 962646 | 0.4 s | There is no box. One of the phones that are hubs is restored just after a cut. | 967 | Matched, loosely |
| 965016, 965154, 965160 | 4.8 s | The phone reaches only a box with a round trip of 3 s. | 1820 | Matched. Each shrinks to that pair of faults. |
| 963517 | 8.6 s | A box is added beyond a cut. A later side has five boxes, which is two thirds of the old seven, but not of the new eight. The judge goes by the old list, as the run records the new one only after the heal. | None. The judge is probably wrong. | The boxes' views show the new list. That they wait for its two thirds is inferred. |
| 965133 | 17.5 s | Of three boxes one has left, and the other two are blocked from each other. One of those is retired, and two are added. Receipts come once the first is back. | 3021 | **Cause not found.** It shrinks to the leaving, the block and the retiring. |

### Late starts

| Seed | Ready after | Cause | Bug | Evidence |
| --- | ---: | --- | --- | --- |
| 963085 | 7.2 s | A box that had met only phones is restored during a cut. | 3020 | Traced |
| 963531 | 21.5 s | A wiped phone's only running seed was wiped too, and the other three boxes are paused. The phone has its link after 0.6 s, and is ready once they resume. | Limit 79, which the judge excuses for a cut but not for a pause | Matched. It shrinks to those two faults. |
| 960439 | 6.0 s | Two wiped phones start in a crowd, among 130 boxes at a twentieth of a core. | 1117 | Matched |

### A box with over its share of the offers

All are `central_index`, and bug 1080. In each, the box's tables and kept replies were read, and compared with what the list gave it.

| Seeds | Cause | Evidence |
| --- | --- | --- |
| 961139, 964118 | Its listed zones put it exactly at the cap, and one reply that it keeps to repeat takes it over. | Traced. This cause is new. |
| 960419, 960559, 964628 | On a small side of a cut, it has one to three contexts in zones that no list gave it. | Matched. That it stands in for them is inferred. |
| 962429, 963239 | The same, 2 s and 6 s after a heal. | Matched |
| 964414 | A list falls from 20 to 19 during a cut. After 41 s, two boxes have eight and nine contexts in zones that only the earlier list gave them. | Matched |

### What the judge excused

These breaches fall under [limits that it knows](excuses.md), and fail no schedule. A schedule can be in several rows.

| Limit | Breach | Breaches | Schedules |
| --- | --- | ---: | ---: |
| A new list that two thirds of the old one have yet to hear of | `late_receipt` | 4,170 | 104 |
| 79, a new device with no seed in reach | `late_ready` | 447 | 211 |
| 84, phones with nobody to dial | `poor_stable_period` | 45 | 39 |
| 86, a box that a phone has not heard of | `outdated_pool` | 39 | 6 |
| | `outdated_deposit` | 22 | 4 |
| | `late_receipt` | 10 | 2 |
| | `outdated_nearby` | 1 | 1 |
| | `poor_stable_period` | 1 | 1 |
| 968, a change that had no way to that hub | `superseded` | 198 | 16 |
| | `poor_stable_period` | 6 | 6 |
| 1080, offers that lie in one box's listed zones | `central_index` | 48 | 30 |
| 1080, too few boxes on a side to share the offers | `central_index` | 26 | 21 |
| 1117, a node that is paused again and again | `late_receipt` | 38 | 11 |
| | `late_ready` | 15 | 10 |
