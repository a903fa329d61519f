# Checking the promises from outside

**The problem.** The lab's checker and the node were written together, so they can share a mistake.
The judges in `bench/audit` import nothing of the lab. They were written from the promises, and `tests/audit` plants
each kind of fault in their records and expects it to be found.

| Command | Its ground truth | Its faults |
| --- | --- | --- |
| `python -m bench.audit` | Each device's own answers under `hop_limit=0`, and its aliases from `/v1/shared` | Signals and folders: 60% of the fog boxes killed at once, pauses, wipes, old disks, a kill straight after an acknowledgement |
| `python -m bench.audit.drill FOLDER` | The same, on 7 boxes and 26 phones that the operator's commands set up | Also busy starts; overlapping, one-way, partial and short cuts; every box killed at once; kills among writes; a late box, a retirement, a revocation and a new map; controls followed by restores; `--mobile` links |
| `python -m bench.audit.spread`, then `bench.audit.score` | The files of a lab's run on several machines | Busy starts, kills, pauses, every kind of cut, empty and old disks, erases, a box added and one retired, a new map |
| `python -m bench.audit.upgrade OLD` | What each node said before | The changelog's steps, on nodes that the previous release set up |

`bench.audit.awkward` writes a legal world that is unlike the generator's. `bench.audit.machines` adds
live writes to a world, and notes which machine was given old disks.

## What is promised, and who judges it

| Promise | `score`, over machines | The drill and `bench.audit` |
| --- | --- | --- |
| One reply, in time, with a reason or a voucher | Yes | Yes, over HTTP too, and with other deadlines |
| Its tags name an offer that its node made | Yes | Yes |
| A repeat is at most 1 s old; a `stale` answer at most 3 minutes, and a last resort | Yes | Yes, and that a change reaches it in 10 s |
| No node twice, and at most 8 hops | By the nodes' records and the path | By the path, with other limits too |
| No ask is hidden under another id | A fresh answer's node recorded the query | Its node is on the path |
| Nothing is published from under three trips; no rider is named | Yes | Yes, and steps of three, aliases and the hold-back |
| An acknowledged trip survives | Power cuts, by the disks at the end | Kills among writes, by the node's own answers |
| 90% of stable answers are near the best | Yes | Yes |
| No missing label | Yes, with no exception for over 100 boxes | Yes |
| A start is ready in 5 s | Counted | Yes |
| An offer comes in 2 s; erases, controls and revocations hold, through restores too | No | Yes |

**A starved machine is no excuse.** Any late reply fails the audit. It prints how long the app or the
node waited for a processor, for diagnosis only.

**Not checked here:** the contents of packets, encryption, clocks that are ahead, full or damaged disks,
trips, the public listener, and what an observer can infer from timing. The audit sees only the
visits that a path shows, and can resolve an alias only where its phone offers something.

## Earlier builds of 0.5.0, on one machine

Three drills of 480 to 720 s ran at 300 questions a second: seeds 93101 and 93102 on `5f64660`, the
second on mobile links, and seed 93104 on `4f0fcbe`.

| In 576,000 questions | |
| --- | --- |
| Faults | 65 kills, 43 pauses (27 of them to copy a folder), 16 cuts, 10 empty and 13 old disks, 2 revocations, a late box, a retirement and a new map |
| Late or missing replies, loops, false tags, undone controls or revocations | 0 |
| Lost trips, of 56,919 acknowledged | 0 |
| Missing labels, of 186,198 unlabelled answers | 0, and 136 with no grace |
| Good share | 98.3 to 99.1%; 54% in the worst 5 s |
| Good answers with a needless label | 59 to 75% |

No drill gave a `stale` answer. So a replay on mobile links asked the same 60 questions every 14 s, which
lets radios fall idle. 199 of its 1,020 replies were stale, and both scorers found all of them lawful.
No expert changed its answer during it, so the 10 s in which a change must reach them is tested only in the simulator.

Earlier drills and stories found three faults, which were then mended:

- A phone that was holding questions back refused `hop_limit=0`, though it had an answer.
- A stale answer was given when a fresh one within 10% of it had come.
- An answer that came as an interim reply lacked its expert in `path`.

One remains. Schedule 921195 missed labels for a phone whose only way was through boxes that it had
never heard of. [The schedules](schedules.md) now excuse that case, though the promise does not.

Trial runs raised alarms that we put down to the audit itself. Its trips were slow enough to pass for walks,
it missed offers that a phone had shifted to another hour, and it did not know that four pooled
experts widen an interval. A restored box shared nothing until `control --share`, as the guide says.
Two phones whose clocks libfaketime had set ahead could not ask. The likely cause is that the kernel's
stamps on packets are not faked, so only clocks that are behind are tried.

## 0.5.0 on ten machines

`bench.audit.spread` ran on `9cbeadc`, six small changes to routing before the release. Each run had 1,000 processes
on ten virtual machines of 8 cores, at 20,000 questions and 2,000 trips a second for 430 s. From outside the lab came
three power cuts, one of them with empty disks, a freeze of a machine for 6 s, and a partition of one for 14 s.
The machines were about 80% busy.

| One run each | 20 boxes, seed 27111 | 120 boxes, seed 27112 |
| --- | ---: | ---: |
| Questions | 8,432,468 | 8,452,388 |
| Late or missing replies, loops, hidden asks, false tags, leaks, lost trips | 0 | 0 |
| Missing labels, of unlabelled answers | 0 of 1,053,910 | 0 of 936,996 |
| The same with no 10 s of grace | 358 | 255 |
| Good share, and in the worst 5 s | 96.7% and 7% | 95.0% and 6% |
| From second 90 to 180, between faults | 99.5% | 99.9% |
| Good answers with a needless label | 86% | 87% |
| Wait: p50, p99, longest | 77, 368, 390 ms | 82, 369, 385 ms |
| Starts that took over 5 s, and the longest | 1, 5.2 s | 41, 9.2 s |

The two scorers agreed on every count. A rehearsal with 120 boxes on `727246f` found nothing either, and was 95.3% good.

**Why it is not better.** Two thirds of the misses are in the last 52 s. There a hundred nodes on each machine
parse the new map at once, amid cuts and freezes, and for 12 to 20 s most questions fail. Bursts of starts do the same on a
smaller scale. About half of all misses are `busy`. In the rehearsal 99% of those in such a dip were refused by the asker itself,
in about 1 ms, and went on for seconds after timeouts had ended. The records do not tell its throttle from its share. A cut,
a freeze or a power cut alone costs 2 to 14% for about 4 s. Between faults with 20 boxes, 0.3% are `disputed` and 0.16% `busy`.

**What it does not show.**

- Only an eighth of the answers had no label. A cut leaves most of them unlabelled, but an abrupt restart of a
  tenth of the boxes labels all for 130 s. An earlier audit had its faults in one stretch, and judged 379,000 unlabelled answers.
  So now they come in three acts, and most of the unlabelled answers are given amid faults.
- With 20 boxes, the box to be retired was killed but stayed on the list, through a slip in the audit that is now mended.
- In both runs one machine was off when the map came, and came back with the old one.
- The good shares cannot be set beside earlier ones (94.3 and 89.7%), since those runs had no calm between faults.
- `lab check` warned of 2,819 and 2,678 late offers. The three that we traced were added trips that equal an earlier one, and so
  count once. The run with 20 boxes had 4,870 of those.

Two drills of 600 s on the same commit, seeds 27221 and 27222, the second on mobile links, kept all their checks in
360,000 questions. They were 98.3 and 99.4% good, and included a late box, retirements, controls and a new map.

## Earlier releases

On 0.3.0, two audits of 1,000 devices at 10,000 questions a second had one late reply in 1.4 million:
0.8 ms over plain HTTP, after the phone had waited 310 ms for a processor. Their good shares were 98.9%.
[deadline.md](deadline.md) has the audits before that, with 13 to 48 late replies each on a slower
machine. In the awkward world 75% of good answers had a needless label, since its overlapping cuts
leave no large side. A rolling upgrade from 0.2.0 passed every check.

Those audits found no missing label, and a larger check on several machines then found 353, with 211
late replies, in 17 million. The audit's rule was weaker: it forgave any expert that had restarted in
the last 10 s, and knew no one-way or partial cut. Both scorers now follow the full rule.

## 0.4.0 on ten machines

Ten virtual machines of 8 cores ran 100 devices each, on city links, at 20,000 questions a second for
440 s. `bench.audit.machines writes` added 2,000 trips and 5 new experts a second. The machines were
35 to 63% busy, and a Python loop took from 37 to 89 ms on them. Power cuts dropped unsynced writes,
and cuts were made outside the lab. A separate probe timed each cut and freeze.

| One run each | `rush-hour`, seed 7111, `d17b4d6` | `storm`, seed 7112, `e4ac7a2` |
| --- | --- | --- |
| Power cuts of a machine | 14, ten of them at once | 4 |
| Other faults | Empty disks, old disks, 2 freezes; 2 two-way, 2 one-way, 1 partial and 2 overlapping cuts | Empty disks, old disks, 2 freezes; 3 two-way (one of 145 s), 1 one-way, 1 partial and 2 overlapping cuts |
| Questions | 8,095,816 | 8,533,025 |
| Late or missing replies, loops, false tags, lost trips | 0 | 0 |
| Missing labels, of unlabelled answers | 0 of 4,612,875 | 0 of 4,362,403 |
| The same with no 10 s of grace | 1,186 | 2,047 |
| Good share, and in the worst 5 s | 96.4% and 55% | 96.9% and 59% |
| Good answers with a needless label | 36% | 40% |
| Wait: p50, p99, longest | 83, 368, 384 ms | 80, 368, 391 ms |
| Starts that took over 5 s | 0 | 125 |
| Largest phone | 52 MiB | 42 MiB |

The two scorers agreed on every count. Questions went through the Python client, and those of a
machine that was off or frozen were not asked. Three findings needed explaining:

- **`lab check` called privacy broken, with 1,776 and 1,633 small steps.** All were on the machine with
  old disks, after the restore. The checker cannot be told of a restore, so it counts the trips that
  were undone as used. With those trips and their offers left out, it finds none. What a restore does
  show is two versions a few trips apart, which only rounding guards.
- **3,978 warnings of late offers.** 3,130 were in contexts where an added trip happened to equal one of
  the history, and so counted once. 826 followed the restore, and go with the undone trips. 22 were on
  a machine that had been frozen. In the one that we traced, the offer came 254 ms before the
  acknowledgement, and the checker allows 250.
- **Slow starts.** 100 were on the side of the long cut, which had no seed. A device with no disk knows
  only the seeds, so it waits for the heal. The other 25 were in one machine's restart, and are not traced.

Rehearsing this found a fault of the lab's: stopped devices of a machine that came back empty kept
their history.

## 0.4.0 on one machine

| Run | Result |
| --- | --- |
| `bench.audit`, 100 devices, 42,000 questions | Every check held. Good share 99.2%. |
| 1,000 devices, 300,000 questions, at a load average of 100 on 32 cores | **71 late replies**: 5 by the client, all with deadlines of 100 ms, and 66 of 3,040 over plain HTTP. Every other check held. Good share 88.9%. |
| The awkward world | No promise broke. Good share 97.3%, and 76% of good answers labelled. |
| `bench.audit.upgrade` from 0.3.0, 11 nodes | No trip, control or revocation was lost, and the old examples ran. Labels lasted 296 s. |

These came before the release's last fixes to routing.
