# The audit of release 0.7.0

[The audit of deposits](audit-of-deposits.md) never ran with over 128 boxes, and tried no route, no real loss of power and no upgrade under load.
The enrolment service came after it. A model that wrote none of the product listed the promises again from the brief, the contract and the manual,
added what the drill lacked, and ran it before and after the last fixes.

## The promises, and what checks them

The earlier audit's table still holds for one reply, loops, receipts, taking back, labels, news, boxes' disks and restarts. These are new:

| Promise | Check |
| --- | --- |
| Each leg of a route keeps every promise of a question. | A route of 80 legs is asked each second, and each leg is judged as a question. |
| An acknowledged trip, and a change with a receipt, outlast a loss of power. | In `power_cut` each node has an ext4 image, of which only what had reached the disk is kept. All boxes and eight phones lose power just after receipts. Those phones stay off for 150 s. It needs root. |
| The upgrade loses nothing, and poor answers are labelled meanwhile. | With `--release`, 0.6.0 founds the network. `upgrade` moves it under load, in the guide's order. |
| Renewals, revocations, reinstalls and editions need no login. | With `--service`, phones enrol by token, and certificates last 4 minutes. |
| The promises hold beyond capacity. | `--capacity` makes the boxes refuse a quarter of the questions. |

With `fsync` turned off by libeatmydata, `power_cut` fails, as it should.

## The last audit, on `746fa6b5`

Seven drills recorded 562,696 questions, of which 219,200 were legs of routes. Every check held.

| Breach | Found | Among |
| --- | ---: | --- |
| A lost trip | 0 | 76,306 acknowledged trips, with disks checked 2,297 times |
| A revived erase, or anything else that a receipt had replaced | 0 | 494,423 answers, after 100 withdrawals, 190 old disks and 158 empty ones |
| A loop, or too many hops | 0 | 562,696 paths |
| A missing, second or late reply | 0 | 562,696 questions |
| A missing label | 0 | 279,413 replies with no label |
| Missing labels put down to bugs 85 and 86 | 0 | The judge has no such excuse, and no drill sets out to cause them. |

Of the replies with no label, 1,745 were over 10% below some offer that the contract does not count. For 36 it was under 10 s old. For 89 it was a sleeper's,
with no receipt that the drill had seen. The other 1,620 came after the operator had declared all 24 zones' disks lost, in run 3.

Each was run once, compiled, on a shared 32-core AMD EPYC with a load of 4 to 77 and 0.7% steal. The apps' longest stall was 193 ms.
Shares and waits are of the 40 s of calm with which a run began. In run 4 they are of the 150 s after the upgrade.

| Run | Boxes | Questions | Fleet share | Wait at p50 and p99, ms | Options of `python -m bench.audit.drill FOLDER` |
| --- | ---: | ---: | ---: | --- | --- |
| 1 | 20 | 90,266 | 100% | 62, 143 | `--seed 31 --rate 100 --ordeals 40 changed_road withdrawals offline_withdrawals edition old_disks torn_writes blackout 140 cut bad_blackout 140 read_disks` |
| 2 | 20 | 86,629 | 99.98% | 69, 147 | `--seed 32 --rate 100 --links mobile --faketime LIBRARY --ordeals 40 set_clocks back_up withdrawals_in_a_cut set_clocks withdrawals empty_disks amnesia one_way_cut partial_cut pauses read_disks` |
| 3 | 20 | 111,999 | 100% | 62, 213 | `--seed 33 --rate 100 --service --ordeals 40 withdrawals power_cut edition late_box retire lost_disks 20 deposits_off` |
| 4 | 20 | 76,227 | 99.71% | 62, 208 | `--seed 34 --rate 100 --release OLD --ordeals 20 upgrade 150 withdrawals edition old_disks 30 read_disks` |
| 5 | 20 | 92,886 | 74.75% | 50, 137 | `--seed 35 --rate 500 --capacity 120 --ordeals 40 withdrawals old_disks cut pauses` |
| 6 | 132 | 50,539 | 100% | 78, 242 | `--seed 36 --rate 100 --boxes 132 --phones 47 --faketime LIBRARY --ordeals 40 withdrawals set_clocks edition old_disks cut two_cuts amnesia read_disks` |
| 7 | 132 | 54,150 | 99.98% | 66, 147 | `--seed 37 --rate 100 --boxes 132 --phones 47 --service --ordeals 40 withdrawals power_cut empty_disks read_disks` |

Faults cost good answers. The fleet share was 97% over the minutes round a power cut, 83% in overlapping cuts, and 80% in `amnesia`.
It was 82% for 140 s after a blackout with some bad disks, 66% with all disks lost, 65% during the upgrade, and 26% while deposits were turned off.
With 132 boxes, the worst 5 s of a new edition had 70%. Whether that was the shared processors was not traced.

On the same commit, `python -m bench.audit --devices 36 --rate 500 --seconds 90` kept all 51 checks over 45,000 questions, some of them over plain HTTP.
`python -m bench.audit.upgrade` kept all 14, and its labels ended after 150 s. The upgrade of 132 boxes was run only on `0c326225`, where every check held over 59,771 questions.

## Findings before that

Fifteen earlier drills were judged.

| What happened | Cause | Now |
| --- | --- | --- |
| This release's client got `unavailable` for every question to a node of 0.6.0. | Each question carried a tenth item, its mode. `omit_defaults` was meant to leave it off, but msgspec trims no array. | Fixed |
| The logs of 14 boxes of 20 named phones whose deposits they might hold. | A sleeper whose certificate has lapsed dials once before it renews, and the refusal was logged by name. | Fixed |
| In an upgrade, no new phone could join. | All three seeds were among the boxes that moved last. The guide only said to leave one there. | The changelog says to move one first too. |

Five more were faults of the drill.

| What it reported | Cause | Now |
| --- | --- | --- |
| A network of 132 boxes did not form. | Its one switch process dropped about a quarter of the packets. With `--links none`, the switch took the nodes' ports. | One process for every 25 boxes, or none |
| Two replies were late, by 94 and 44 ms. | Both were asked from the drill's own loop. The second time its stall was measured, 79 ms, as it started 132 boxes. | It launches nodes on threads, and saves its record between such questions. |
| 18 labels were missing after `ca lost`. | The judge took a phone's old receipt for a new one, after a run of one second. The status cannot tell them apart. | A lost deposit counts again once its phone has run for 10 s. |
| An answer was older than it said. | The old process gave it while leaving, after the time given to the new one's start. | The drill waits for the exit. |
| Calls failed. | Another program had one phone's port, and the drill handed the service the wrong file for an edition. | Ports below the lab's, and the right file |

It was a wrong guess that some limit stopped the network at 127 boxes, though exactly so many had joined twice. The drill starts five at a time.

## Not checked

- Privacy, beyond names, aliases, counts of trips and what boxes' disks hold. The drill reads no packets, and does not ask what timing gives away.
- Visits that a reply's `path` does not show, such as a try that lost. The lab's checker has those.
- Whether receipts come within 10 s during a fault. That is judged in calm and for withdrawals.
- Networks with no box or with two, phones that relay, and links that lose most packets.
- A full disk, a rolled-back disk image, a torn sector, and several machines.
- A clock ahead of the kernel's, and wrong clocks with the service.
- A whole lease of three days, midnights, and editions that split or close roads.
- An outage of the service, several copies of it, browsers, `ask_many` and IPv6.
- Routes from this release's client to a node of 0.6.0.
