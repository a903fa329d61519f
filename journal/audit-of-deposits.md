# An audit of deposits

Keepers now answer for sleeping phones. This audit lists the promises from the contract and the manual, records what clients
get from real processes while nodes fail, and judges that record with no part of the lab's checker.
[The earlier audit](audit.md) describes the rest of the kit.

## Method

`python -m bench.audit.drill FOLDER` sets up 20 boxes by the operator's guide, with 3 phones that ask and 77 that sleep. A switch between
them adds delay, loss and cuts. Four sleeps in five are a SIGSTOP, and the fifth is a SIGKILL. Every 2 s a sleeper wakes, asks at once, and brings
trips that agree better than the last expert's. In calm, 96% of the phones were asleep. Three boxes ask too, and demand is uneven.

The judge knows only what an app could: each device's answers under `hop_limit=0`, its aliases, and its status. A receipt counts from when the
status has no `shared_until` and no zone without one. `tests/audit` plants faults in records, to show that the judge finds them.

| Promise | Check |
| --- | --- |
| One reply | Exactly one, in time, with tags that its device really offered. A deposit's `age_ms` is the lease. Superseded answers are counted. |
| No loops | No node twice in `path`, and the hop limit. A client cannot see a try that lost. |
| A receipt | It comes within 10 s while all boxes run. From 10 s later, no answer or `nearby` shows what it replaced, and no consensus counts more devices than may be pooled. The one exception is a labelled reply, for 3 minutes, from a hub that has not restarted. |
| Taking back | Erase, private area, suspension and `share=False`, each followed by an old data folder, old credentials too, or an empty disk. Also wipes, revocations and enrolling again. Keepers then get disks from before. Offline, the rider is told until when. |
| Labels | Rules (a) to (d), with `unknown` as an answer of confidence 0 |
| News | Three newer riders find a road 0.5, 2 or 3 times as slow, against 1 and against 20 surer sleepers. |
| A box's disk | No data file or log has a phone's name, or the version of an answer that was withdrawn a minute before. The same search must find standing answers. |
| Durability | Every acknowledged id is there after each start. |

Rarer cases were tried once each, by scripts on the same kit with one to six boxes.

## Figures

One run each, compiled, on a 32-core AMD EPYC whose load was 30 to 60. The shares and waits are of the calm with which each run began.

| Run | Commit | Questions | Fleet share | Its worst 5 s | Labelled | Wait at p50 and p99 |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| 1: city links | `18a50a94` | 104,280 | 99.96% | 99.8% | 0.0% | 59, 139 ms |
| 2: mobile links, clocks up to 7 hours apart | `04a166a0` | 96,248 | 99.95% | 99.6% | 0.0% | 57, 139 ms |
| 3: city links, after the fixes | `4f238904` | 46,315 | 100% | 100% | 0.0% | 54, 129 ms |
| 4: city links, likewise | `7f9461e4` | 38,216 | 100% | 100% | 0.0% | 52, 122 ms |

| Run | Options |
| --- | --- |
| 1 | `--ordeals 60 changed_road withdrawals offline_withdrawals edition 35 read_disks old_disks 20 blackout 150 read_disks cut 20 bad_blackout 40` |
| 2 | `--seed 2 --links mobile --faketime LIBRARY --ordeals 60 set_clocks 20 back_up withdrawals_in_a_cut 20 set_clocks withdrawals empty_disks 10 amnesia 30 read_disks` |
| 3 | `--seed 4 --phones 57 --rate 100 --ordeals 30 withdrawals old_disks two_cuts lost_disks 20 deposits_off` |
| 4 | `--seed 5 --rate 100 --ordeals 40 changed_road withdrawals old_disks one_way_cut partial_cut pauses blackout 140 read_disks` |

In all 285,059 questions there was no missing reply, loop, false tag, superseded answer, revived erase or missing label. No trip was lost, and no receipt that was checked came late.

- One reply in run 1 was 78 ms late. A phone that had just woken asked it from the drill's own process, whose stalls are not measured, so the cause is not known.
- The askers' radios never rest. A woken phone's first question took 210 ms at the median on mobile links, and 2 of the first 124 timed out.
- With all 20 boxes killed, answers were all good again 4 s after the last was ready, and labels ended after 129 s.
- During overlapping or one-way cuts the fleet share was 85 to 87%, counting the sleepers on the asker's side. Every miss was labelled or refused.
- When 7 of the 20 also came back with old or empty disks, the next minute's fleet share was 73%, and every miss was labelled.
  A zone that has lost half of its keepers' disks [waits for the operator](../docs/restarts.md#when-disks-are-lost).

## Findings

The small scripts found the first six, and the drill's waits showed the last. Each follows an operator's or a rider's step, and none a mere crash or cut.

| What happened | Cause | Now |
| --- | --- | --- |
| After `ca lost`, a phone woke and ran for over a minute, while others got an unlabelled `unknown` for its offer. | A phone deposited again only where no table was whole, and the command had made them whole. | Fixed. A hub's view names the latest loss. |
| With `deposit_s = 0` and all boxes restarted together, every disk still had the figures after 65 s. | Loading turned them into withdrawals only in memory. A rolling restart hid that. | Fixed |
| A phone was wiped and enrolled again. Its old answer was still given, and it was pooled twice. | No hub knew of the revocation until the operator copied a file. The lab does that by itself. | Fixed. The phone brings it. |
| On a map of 1,600 zones, a phone with an emptied disk could not withdraw, though the command said that it would. | It withdrew from only the first 500 zones. | Fixed at that size. Larger maps get a warning. |
| A revoked box kept its deposits, and gave an erased one with a label. | Only retiring emptied its tables. | Fixed |
| With no edition, one road was added to the boxes' CSV. After 130 s, all of a sleeper's offers got an unlabelled `unknown`. | A new map drops all deposits, and counts as having had none. | Still so, against rule (c). The manual states it as a limit. |
| A thawed phone's first question took two round trips: 92 ms against 46. | An overdue check-in dialled first, so the question missed the first packet. | Fixed after a sleep of 90 s (56 ms). Still so after one of 15 s, if the phone had just asked. |

Mending the second uncovered one more. If deposits are turned off and later on, a phone that slept throughout trusts its old receipt and deposits
nothing. Others then get an unlabelled `unknown` while it runs. `ca lost --all` cures that, and the guide now says to run it.

A box's log names a revoked phone that calls it. The check of names leaves that one line out, since such a phone has no deposits.

These held in the small scripts:

- A lease of 60 s lapsed in time, and left the disks, through a blackout in which one clock was reset.
- A keeper that was frozen through an erase gave the old answer for 0.6 s, labelled. One that was killed never did.
- Erases and revocations reached deposits after the authority was replaced. So did `--ban`, and a restored authority's revocation.
- An erase reached the deposits for split and closed roads. A new holiday in the past labelled a sleeper's answer until it woke.
- Deposits outlasted growing from one box to three, retiring boxes, and giving every box in turn an empty disk and a new key.

## What failed, and what was not tried

**No run with over 128 boxes was completed.** [A later audit](release-audit.md) has some. Twice the network did not form. The second time the drill's switch was measured: it got a third of a core, and dropped
130,000 packets among about 75 boxes. With no switch (`--links none`) 127 boxes joined, and the next ones met ports that the first try's strays still held.
The drill no longer leaves those, but there was no processor time for another run.

Also not tried:

- A real loss of power, a full disk, the rollback of a disk image, several machines, and the upgrade from 0.6.0.
- A clock ahead of the kernel's, since libfaketime does not change the stamps on packets. Clocks were only set back, by different amounts.
- A whole lease of three days, daily renewals, and a midnight that changes a deposit.
- Surges, copies of hot zones, rows crowded enough to be sifted, routes, and phones that relay. The drill no longer has relays.
- What the timing of deposits gives away.

`bench.audit.score` reads no receipts, so it judges a lab's run by rules (a) and (b) alone.
