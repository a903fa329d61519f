# Are the tests that changed since 0.7.0 as strict?

A fault test may be replaced only by one as strict, checked by a reader who did not write the change. So every change to an existing
test, mutation, judge or the simulator was read, by a model that wrote none. In doubt, the old form was played on both releases,
and stories on up to ten seeds. Added assertions, renamed functions and new fields are left out here. The changes of [0.9.0](#090) come last.

## Replaced

| Test | What changed | Why | As strict? |
| --- | --- | --- | --- |
| `routing/test_leases.py`, one ask renews all | At most 20 asks became 16 after the first reply, and one a road before it | The old form failed 7 seeds of 10 on 0.7.0 too | Yes for renewals. The total may now be 32; 24 was the most seen. |
| `sim/test_shares.py`, a silent hub | Waits 0.5 s before the pause | The old form failed 4 of 10 on 0.7.0 too | Yes, with the same limit. A hub that stops just after a reply is no longer told, and can draw 20 resends. |
| `deposits/test_live.py` | The expert must end the path, not the visits | A second try may visit a hub later | Yes* |
| `sim/test_routing_faults.py`, the small side | With deposits the better expert now answers. Every reply needs a label. | Its deposit now survives | Yes* |
| `deposits/test_withdrawals.py`, a large city | Demands withdrawals, not a warning | Bug 921 | Stricter* |
| `deposits/test_sifting.py` | Became `test_crowded_rows.py` | Keepers drop no figures | Stricter |
| `store/test_trip_ends.py`, any order | Exact counts only without the guard on steps, and within four with it | Bug 822 | Yes* for hidden roads. The counts' slack is that fix's cost. |
| `store/test_durability.py`, three ways | A send with no id is another trip | The manual of 0.7.0 said so | Yes |
| `store/machine.py` | Its oracle follows stretches, not every successor | Bug 710 | Yes. It works from the roads' places. |
| `store/test_journal.py` | Fails two other calls, and demands the undo | The spare is spoilt, not emptied | Stricter |
| `store/test_former_releases.py`, a first id | A passing test, in which the erase is refused until it names the source | Bug 139 | It asks less than the expected failure did, but no erase misses silently. |
| `model/test_turns.py`, a road left by two ways | Became a test in `client/test_own_knowledge.py` | Each pass has its own turn | Stricter |
| `secure/test_list.py`, `test_restores.py`, `test_upgrade.py` | No phone becomes a box under its old key | Bug 617 | Yes, with the same assertions |
| `secure/test_revocations.py` | Entries last three days longer | Deposits outlast a certificate | Yes |
| `cluster/test_deposits.py` | Waits by a gauge, not by a key on the disk | That key is gone | Yes |
| `client/test_embedded.py`, `enrolment/test_running.py`, `deposits/test_real_midnights.py`, `files/test_sound_logs.py`, `rides/test_riding.py`, `model/test_loose_legs.py` | Demand the mended behaviour | The old forms pinned or avoided a bug | Stricter |
| 14 mutations | Follow the new code | It was rewritten | Yes*. Each one that changed was played, and is caught. |
| `Clocks`, in `spec` | Keepers that cannot wait for a majority may be wrong within a stated doubt | Bug 709 | Yes* where they wait. The doubt is that fix's cost. |
| `lab check`, leases | Does without `nodes.csv` and `receipts.csv` | A run needs only four files | Yes* with them. Without, it says what it did not check. |
| `lab check`, trips' ends | Allows for a shifted weather and for skipped links | Phones now hide both | Wider by just that. A test shows that too long a shift is caught. |
| `bench.schedules` | Passes if the failures are just those listed | So that CI can play open bugs | Yes. A listed seed that passes fails it too. |
| The simulator's revocations | Credentials hold them through a wipe or a restore | Real ones did in 0.7.0 too | Yes. It has one signer and no pseudonyms, so schedules do not try those. |

\* Only after this reading. The first replacements had dropped a fault, a network, a mutation or the expected expert, had switched off shipped code,
or passed a rule that doubted every clock. One mutation was no longer caught.

## Tests that now accept a worse result

These old assertions were not wrong. Each loss but the last is the price of a fix.

| Test | Before | Now |
| --- | --- | --- |
| `model/test_consensus.py`, a daily rider against two who left long ago | No label | `disputed`, though the answer is right |
| The same file, one newer rider of six trips against two older | The newer time, labelled | The older time, labelled. It takes 12 trips. |
| `deposits/test_news.py` | A disk has the exact day only of a rider who disagrees | Also of the other newer riders on that road |
| `deposits/test_sleepers.py` | No label once a deposit has lapsed | Up to 130 s of `expert_lost` for an asker that was given it |
| `deposits/test_pasts.py`, `sim/test_hidden_offers.py`, `sim/test_volunteers_maps.py` | Labels end by themselves after a new register | They last a lease, or until `ca lost` |
| `routing/test_idle.py` | A phone with no offer sends nothing | Up to 0.5 MB a day |
| `test_docs.py` | The README's figures are of this release | They may be of the one before, and must say so |

## A test that failed by chance

`client/test_one_reply.py` once got `busy` where it wanted `unavailable`. A node that wakes to a backlog may report lag, and its client then rightly sheds questions for 2.5 s.
The node is now killed under a second client, and both must reconnect. In an independent check with the throttle forced, the old form failed 3 times of 3 and the new passed as often.
Every assertion stands. What is lost is a kill under a client that had met a stall before.

## With the stricter judges

| Test | Before | Now |
| --- | --- | --- |
| `sim/test_copies.py`, entries that carry a hot zone | 275 questions a second | Also its first load, 350, which [fails on some seeds](bugs/1083-stories-that-fail-on-some-seeds.md) |
| `sim/test_schedules.py`, a breach that is counted under its name | With deposits, the run fails when judged by other faults | It does so asked live. With deposits, limit 968 now covers enough of that period. |
| `deposits/test_one_verdict.py` | Had the plot "a regular, and two who left" | That is left to the judge's own test (`ef026df7`), so it is not played through keepers. |
| `known/test_missing_labels.py`, an expert that is blocked from each home | Expected to fail | `deposits/test_delivery.py` blocks it from every box but one, with the same grace and verdict, and passes. A second reader checked it. |
| Tests on real processes | Ignored late starts and offers, which were warnings | Those now break a promise. These tests print them and pass, since they depend on the machine's load. |
| `bench.triggers` | Ignored late starts | Fails for them, but for `half-join`, where 187 to 400 of 500 new phones are late (bug 79) |
| Two mutations of records | Caught by whole stories | Other rules now save those stories, so `deposits/test_second_guards.py` catches them. |
| The mutation that forgets a settled list | Edited the keeper's copy | Edits the copy in its memory, which now makes up for that one |

A reader who wrote none of it has since read those changes to `lab/check`, `lab/sim`, `spec` and the winding test, line by line. All are stricter or the same, but these:

| Change | Verdict |
| --- | --- |
| A keeper's recorded ask explains a repeat at any time, and not only in a surge | Narrower in a surge, and wider outside one. It needs a record for that zone and moment, so it stands. |
| Limit 968 also excuses a poor period | Wider, by just the answers that its proof covers |
| A stalled simulated node counts as ready if it was at its last turn | A real one's `ready` is seen as late, so the simulator is now the kinder. The node's own start is judged as before. |
| The winding test compares the trips that a context would keep | Trips beyond that cap go uncompared. No answer uses them. |
| `spec` assumes less in 6 to 9 | Stricter |

## With the last fixes

Two testers who wrote none of these read each change. The store's oracles and the ferry's tolerance were narrowed again after that reading.

| Test | Before | Now |
| --- | --- | --- |
| `deposits/test_due_receipts.py` | 392 draws were one test, which outran the guard against hangs on a slower machine | The same draws, each a test. That guard went from 240 to 900 s, so that it times no test. |
| `client/test_import_counts.py`, a log after an erase | Demanded bug 115 | Demands the opposite |
| `files/test_sound_logs.py`, an id that starts like a comment | Was alone in its file | Has a like id above it. Alone it has the very bytes of bug 544, so a sound first row is now refused. |
| `rides/test_matching.py`, a ferry's queue | One case queued 300 m back and boarded at 10 m/s | Those are the fixes of parking (1063). It boards at 5 and 2 m/s, within 12 and 24 s where 10 m/s has 8. |
| `sim/test_beacons.py`, idle phones | Counted a phone's own renewal as a waking | Spares it only while that has no receipt |
| `deposits/test_ledger_machine.py` | Its deaf phone also missed refusals, and so could never finish on 7 of 30 fresh seeds | It hears those. The invariant is the same. |
| `sim/test_repair.py`, a silent keeper | At most 4 batches by the direct link | At most 24 by any way. The old count was blind to detours, but **the direct link's bound is looser.** |
| `deposits/test_receipts.py`, a deaf keeper | Read its gauge at the receipt | Asks it then, and reads the gauge 10 s later |
| `routing/test_leases.py`, one ask renews all | Counted resends as asks | Does not |
| `sim/test_copies.py`, 350 questions a second | Any failure was expected | Must answer 80%, and erase. Only 95% is an expected failure. |
| `deposits/test_heavy_loss.py`, which is new | Bounded all of a phone's packets | Bounds only those that press, so it says nothing of the rest |
| `lab`, what a box holds | Counted its own offers | Counts only others', as the contract says |
| `deposits/test_fuzzing.py` | Wanted no pending call at one instant, and caught a keeper's retry of a dead expert | Allows only such retries then, and none 20 s later |
| `sim/test_copies.py`, idle phones | No longer caught its mutation | Waits for the side's own hub to step down, and catches it |
| The finders' scripts for bugs 1224 and 1225 | Expected the phone to go on sharing, and a receipt in 40 s | No longer pass unchanged. Their copies turn sharing on again, **which is looser**, and wait 90 s. |
| `known/test_coming_back.py`, an expert behind a crowd | Was expected to fail on one seed, and passed by the draw | Must hold on three. It fails on five of six. |
| `cluster/test_replay.py`, an erase, a restore and a revocation | Went by the world's times, so an erase that took 2 s on a busy disk failed it | Goes by the times at which they happened, and lets the restored node withdraw what it had learned meanwhile. It must still offer nothing. A second reader found that it still catches sharing. |
| The schedules' judge | Had six limits | Has [eight](excuses.md), and limit 86 begins again when a phone is restored. A second reader checked the proofs. |

These oracles of the store were wrong, and are now wider by what its rules allow. Each does its own arithmetic. [Bug 1281](bugs/1281-erase-spared-a-long-heir.md) has the seeds.

| Oracle | It now allows | Why |
| --- | --- | --- |
| `winding`, a guarded context | Two trips that differ, two new ones that wait, and any carried ones that do not count | A smaller move than a step would show the trip |
| `winding`, an erase by area | Its areas are 15 m in radius, and not 20 | Within a survey's 25 m of a retired road, the store erases it with its heir |
| `machine`, an answer's range | The trips' own deviation, if that is between 10 and 16% | Rounding may move a time so far |
| `machine`, an erase of a retired road | An heir stays if they share under 125 m and under 30% of each | That is a neighbour whose junction moved |

## Tests that failed now and then

A model that wrote none of these read each change. Most now wait for a state, where they had counted on a time. They demand the same replies, but for what this table says.

| Test | Now | As strict? |
| --- | --- | --- |
| `cluster/test_up.py`, a hub that wakes | Waits until each phone is served. The simulator judges who stays, and that all are served in a second. | As before for stale questions, but **with deposits on, the simulated check passes even without its guards. Real phones may now leave after 2 s, and be served late.** The old form was wrong ([1440](bugs/1440-test-of-a-short-pause-forbids-a-move.md)). |
| The same file, a killed launcher | All its descendants must end, within 60 s and not 5. Their ports are not tried. | Stricter on which end, **looser on when** |
| The same file, an outside program | Takes its expert from an unlabelled answer | Yes |
| `packed/test_packed_runs.py`, `rivals/test_compare.py` | The same shares, but misses count as good in the seconds around a measured stall of 0.3 s | Yes on a calm machine. **Two stalls can excuse a whole run, even if the nodes cause them.** They then warn. The replay is also simulated, with no excuse. A world in parts may have a third period, if its lost processes end over 1 s apart. |
| `packed/test_metropolis.py` | Needs no vouched answer after a stall of 1 s | Yes on a calm machine, where its author measured 61 ms, and **weaker on a busy one** |
| `rivals/test_compare.py`, the sweep's command | Plays a simulated design. The rivals are measured in another test. | Yes, but the command itself starts no rival. |
| `cluster/test_replay.py`, every kind of event | Goes by when events happened. A departed phone's app may say `timeout` if it is 0.2 s late. | Yes. The phones that are struck get their trips beforehand, and a third must store its live ones. |
| The same file, a revocation | The phone answers no question that is due 2 s after the hubs were told, and must have answered before | Yes, unless the telling takes over 0.6 s |
| `cluster/test_machines.py` | Plays 22 s and not 13, kills a machine's every process, and freezes its apps first | Stricter in its faults. A cut may be listed twice, if 1 s apart. |
| `lab check`, a lost machine | Judges replies up to what its apps had written out | Wider by just the apps' measured lag (bug 1441) |
| `client/test_callers.py`, a far node | The same bounds, from when the relay passed the request on | Yes, but for the client's own time before it sends |
| `client/test_processes.py`, five large trips | A wait runs between two looks that found no reply, and its limit is 0.38 s for 0.4 | Yes while the test looks every 5 ms. What passes while the test is stalled may go uncounted. |
| `secure/test_upkeep.py`, a small MTU | The same 20 s, on the test's clock | Yes, but uncompiled only. A first replacement failed on a slow disk. |
| The examples, the console, the installs, the guide, `client/test_turns.py` and `test_phones.py` | Ask with deadlines of 3 or 5 s | **They no longer show that a reply fits in 400 ms, or that the guide's `sleep 2` is enough.** |
| `check/test_planted_bugs.py`, `cluster/test_empty_machine.py`, `packed/test_switch.py`, `deposits/test_real_nodes.py`, and the tests that choose ports | Another set-up, with the same assertions | Yes |
| Tests that use Hypothesis, and two stories that went by a set's order | Always make the same draws | Yes for one run. Further runs add no draws, and free ones found bug 1482. |

These changed with a fix.

| Test | Now | As strict? |
| --- | --- | --- |
| Schedule 20385 | May also miss a label | **Weaker.** It misses one, in a burst of loss, as bug 967 describes. |
| Schedules 21238, 23108 and 24126, and the tests of bugs 1212 and 1269 | Must pass | Stricter. The old form of 1212's test passes too. |
| The tests of bugs 920 and 950 | The old case must pass, and a narrower one is expected to fail | Stricter. Each passing form needs more of its set-up: the node's call of `sweep`, or a clock that shows the store's day. |
| `sim/test_cut_offs.py`, keepers that restart | The one phone that restarts may send an empty record at each start | **Weaker** by those records, the cost of bug 1224's fix. The crowd must still send nothing. |
| Schedule 21469 | Must pass | Stricter, but it passes by its draws, and no longer shows open bug 1117. |
| `deposits/test_standing.py`, a list's history | Looks each earlier sector up | Yes |
| The mutation of a referral | Follows the new code | Yes. It was played, and is caught. |
| `spec`, 7 | Says what restored boxes make of a later loss | It assumes no more, and names open bug 1401's result. |

## The other lines that went after 0.7.0

The same reader checked these, and played the old forms of the last three on the present code.

| Test | What changed | As strict? |
| --- | --- | --- |
| `client/test_older_nodes.py` | Deleted, with the code that it tested | **No. Python's client can no longer ask a node of 0.6.0.** The changelog says so. |
| `secure/test_nodes.py` | No longer checks a memory's age | Yes. Nothing read that age, in 0.7.0 either. The checks of a restore stand. |
| `check/test_disclosures.py` | Lists new fields and messages | Yes. No assertion changed. |
| `deposits/test_shelf.py`, a full disk | A withdrawn figure must go, while its record's number stays. A phone's file counts as behind, not as restored. | Stricter, with four kinds of change and three of file. The phone distrusts it as before. |
| `client/test_rider_controls.py` | Calls a renamed function | Yes |
| `store/test_rider_control.py` | Two expected failures must pass. Rows are marked as a file's are. | Stricter. Unmarked, they are an app's trips, which are stored again by design. |
| `store/test_rows_like_erased_ones.py` | Has three more cases, and expects eight marks for an erased row where it had two | Stricter. The old form passes. |
| `known/test_stops_of_a_route.py`, a van that stops | Must pass on 20 roads, and be labelled only if it is slowed. Four unmarked roads are expected to fail. | Stricter. The old form passes. |

## 0.9.0

Every change since the new layout to an existing test, model, mutation, judge or the gate was read, by a model that wrote none. Where in doubt, the old form was played.
Added assertions, markers, renamed functions and new fields are left out. *Forced* means that the old form required behaviour which was changed on purpose, and is documented.

### Weaker without need, and restored

| Test | What had changed | With it undone |
| --- | --- | --- |
| `lab/sim/sickly.py` | Stranded no phone on a slow box, once four seeds had failed so | **Three still fail,** with late receipts. One had a missing label too: [bug 1820](bugs/1820-phone-behind-a-slow-box.md) |
| `known/test_late_receipts.py`, a restore after a retirement | The expected failure gave way to a story in which the phone asks first | **It still fails,** and is back: [bug 1025](bugs/1025-late-receipts-after-list-changes.md) |
| `client/test_other_calendars.py`, boxes that differ | Accepted the refusal `unknown` | That hid a missing label, which lasted all 45 s that it was watched. It was gone after later changes to accounts, and the strict form passes. It waits out the grace first. |
| The same, an odd box of four | Did not look for `unknown` again, nor ask the odd box about that date | Passes |
| `model/test_order.py`, two properties | Did not look at what is published where days of the week are parted | Pass, on four draws and on 700 examples |
| `store/test_unmarked_journeys.py`, a slow clock | Let the first leg out at any lag, and the rest wait 2 hours | Passes with exact counts and 20 minutes. An unmarked first leg that seems 2 hours old gets out ([1740](bugs/1740-first-call-of-a-slow-clock.md)). The old test held it on a daily route, and that case is not played now. |
| `deposits/test_pacing.py`, a full entry | The backlog grew from 128 roads to 224 | With 128 it is over too soon for a label, which is no fault. Both sizes are played. |

### The four that 0.8.0 had weakened

| Test | As strict as it once was? |
| --- | --- |
| `model/test_order.py` | Yes. Seed 37117 is an example, and CI plays three more draws. Hypothesis's constants stay pinned, so that a failure repeats. |
| Stalls on real processes | Nearly. Only a stall that an idle outside process saw excuses misses, up to a fifth. In `test_metropolis.py` and for `poor_stable_period` such a stall has no cap. |
| `sim/test_repair.py`, a silent keeper | Stricter: four batches, by any way |
| The guides and examples | Yes for `hivewise ask` and the Python examples, at 400 ms, with one more try after a witnessed stall. The guides' `curl` still gets 5 s. |

### The judge and the simulator

| Change | Does it excuse only what the contract does? |
| --- | --- |
| `news.py`: a hub that met no other since a receipt was not told | Yes. A device tells only until its receipt. The 3 minutes and the label are still required, and planted breaches show it. |
| `timeline.py`: old tables count as another disk | Yes. That bears on who knew of a change, and not on receipts. |
| `privacy.py`: a wiped box may pass on its earlier record | Yes. It must have published that very confidence, and phones get no such excuse. |
| `one_reply.py`: the reason `stale` | Yes |
| `durability.py`: no step is due near an end, even on a road that is on offer | Yes, since legs may be hidden |
| `trip_ends.py`: an end's road may be on offer, by three legs that pass | Yes, but it sees less. It cannot tell whether the end's own legs are in that answer, and counts passes of any time. `store/test_ends_on_other_routes.py` checks the first. It had no planted breach, and now has one. |
| `offers.py`: a reply may have a weekday's figures | Yes, since they were published. It does not check that they are the right day's. |
| `network.py`: a box with no capacity has a load ratio of 0 | Forced. In a generated world, `max_load_ratio` now speaks only of phones. Schedules and triggers keep their boxes' capacities. |
| `schedules.py`: late starts after a chain of cuts, or with files from before joining | No, but they are limit 79: no seed in reach knows the network. They are counted under that name, as its other cases were. |
| `processor.py`: short buffers are charged by size | Yes. It uses the product's own sizes. |
| `bad-day` | Harder |
| `spec`: `Pasts` | Forced, since a zone now begins only at a loss. It has two more faults, and loses no clause. |
| `spec`: `Races` and `Sides` | The same states at the shipped sizes |

### The gate

It plays the same four ranges of schedules and a fifth, every trigger, mutation and model, the installs, every test once and the quick ones again uncompiled. Only the long tests' uncompiled run is gone.
A job fails if it ends badly, writes no outcome or leaves out a test that it was given. So does a listing that cannot load a file. This was read, and not run.

### The rest

| Test | What changed | As strict? |
| --- | --- | --- |
| `known/test_keepers_limits.py`: 618, 801, 802, 939, 1211, 1401 | Moved to `deposits/test_lost_disks.py` | Yes. The old forms of 618, 801, 802 and 939 were played, and pass. |
| The same, 1210 | A smaller story, in which every phone slept | Narrower. One in which another phone knows is added, and is expected to fail. |
| `known/test_fresh_schedules.py` | Two expected failures became eight whole schedules | Yes, by the judge's changes above |
| `known/schedules.toml` | Three seeds pass, and 20385 has its label | Stricter |
| `known/test_wrong_matches.py` (950), `store/test_held_trips.py` (47), `enrolment/test_roles.py` (726), `files/test_sound_logs.py` (108) | Expected failures now pass | Stricter |
| `known/test_other_readers.py` (958), `store/test_ends_on_other_routes.py` | Nothing may be withdrawn, and answers must equal those without the errands | Stricter |
| `store/test_known_limits.py` (246) | No answer may be one or two trips from the last | Forced. It asks less, and all that promise 3 does. |
| `store/test_rows_like_erased_ones.py` | Five cases of 1504 pass, and a narrower one is expected to fail | Stricter |
| `enrolment/test_revoking.py`, `machine.py` (922) | A reinstall is refused until the service is replaced | Forced. The old key must still be out. |
| `deposits/test_pasts.py`, `test_standing.py`, `routing/test_roles.py`, `test_races.py` | Require labels until `init` or `ca lost`. One waits 260 s, and not 135. | Forced. [Named disks](named-disks.md) has each cost. |
| `deposits/test_forgetting.py` | Needs a mistaken `init` to make tables forget | Forced, with the same assertions |
| `deposits/test_real_midnights.py`, `enrolment/served.py`, `test_running.py` | Call `init` | Forced |
| `secure/test_list.py`, `operating/test_keepers.py`, `bench/audit/ordeals.py` | The new `ca lost`, and no `--keep-seat` | Forced |
| `operating/test_batches.py`, `editions/test_carrying.py`, the holiday in `client/test_other_calendars.py` | Boxes that differ refuse each other | Forced |
| `sim/test_hidden_offers.py` | One foreign box costs no label | Forced. The old assertions hold for two. |
| `deposits/test_backlogs.py` | Its road is in the import's zones | Forced. Another test has the other zones. |
| `deposits/test_wire.py` | No longer starts from a disk of 0.6.0 | Forced, with the same assertions |
| `sim/test_homes.py` | A waking phone may call all its spares | Forced. The old limit holds for its next question. |
| `client/test_shedding.py`, three tests | The node stays behind | Forced, with the same bounds |
| `deposits/test_shelf.py`, `store/test_originals.py` | A copy is made by rewriting the note | Forced. Where room cannot be reserved either, that kill now counts as a restore. |
| `files/test_observation_files.py`, `client/test_commands.py` | A last line with no line break is named | Forced by bug 108 |
| `store/test_logs_and_new_ids.py` | An old log needs its map unless the new one was built after it | Forced by bug 950 |
| Tests of the store that add erased trips again | Say `if_erased="store"` | Forced. Without it some would check nothing. |
| `store/trips.py`, `commutes.py`, `rides/test_one_drive.py`, `client/test_rider_controls.py` | Journeys are marked as over | Yes. The contract gives others 2 hours. |
| `store/test_held_trips.py`, `test_trip_ends.py` | The ends are on roads that fewer than three trips pass | Forced by bug 958 |
| `store/test_area_edges.py`, `machine.py` | Areas are widened | Forced by bug 1741 |
| `model/test_turns.py` | Two stops may show in no figure | Stricter |
| `model/test_known_truth.py`, `store/test_jams.py` | Ask by date, and jam every sixth day | Forced, with the same limits |
| `world/test_bad_day.py`, `test_world_files.py`, `client/test_export.py`, `rivals/test_compare.py` | Follow a new world, default, column and floor | Yes |
| `console/test_console.py` | No case for `stale` | Forced |
| `routing/test_presence.py`, `test_ring.py`, `check/test_disclosures.py` | More fields and sizes | Stricter |
| Mutations | Two went with their lines, one is new, and five quote new lines | Yes, by reading |
| `known/test_missing_labels.py`, changes queued | Plays seeds 1,501 to 6,500, and not 1 to 800 | Yes. It is expected to fail, and the old seeds had come to pass by chance. |
| `known/schedules.toml`, later | 20385 and 21109 pass. 20064, 20079, 20279 and 20678 are now expected to fail. | **No.** Four seeds that passed now break a promise, under open bugs 967 and 1080. None has a loss, a wrong answer or a missing label. |
| `model/test_odd_weeks.py`, a drop that lasts | Its interval may take ten more days to narrow | Forced, since a lull now lasts 15 weeks |
| `known/test_keepers_limits.py`, the rest of 939 | Passes in `deposits/test_forgetting.py` | Stricter |
| `deposits/test_lease_changes.py`, no deposits | Two boxes of four keep their disks, and not one of three | Forced by that fix. The old case has a test that requires `ca lost`. |
| `known/test_wrong_matches.py`: 1764, 1765, 1766 | Narrower expected failures | Yes. The old forms were played, and pass. |
| `secure/test_frozen.py` | A knock has a mark in its padding | Yes. The old sample is unchanged, and must draw the same cookie. |
| Mutations, later | One has another story, and three are new | Yes, by reading |

### The last changes

These were read by another model that wrote none of them. Nothing was played.

| Test | What changed | As strict? |
| --- | --- | --- |
| `spec/receipts.py`: `still_to_count` | Late word has each lateness from 2 s up, and counts from when it arrives | Yes. At the shipped 2 s it gives the same presence as before. At 3 s, in the models of cells, it adds a lateness and no longer counts one word twice. Neither form plays word that is 1 s late. |
| `rides/test_misleading.py`, bursts that all come late | New. Its draft allowed no wrong leg on five seeds, and two failed. It allows under 40 in over 1,000, on 40 seeds. | **Weaker than its draft,** though it replaces no test. The five seeds are still played, and the miss is open in [bug 1764](bugs/1764-late-batches.md). |
| `known/schedules.toml`, 25066 | No longer has a missing label | Stricter |
| The same: 20385, 21350 (967), 20879, 21039, 21368, 22135 (1080), 21469, 22059 (1117) | Now expected to fail | **No.** These eight break a promise, by a late receipt, too many offers on a box or a late start. A seed must fail in just the listed way, so none can hide a loss, a wrong answer or a missing label. 21469 was not traced again. |
| `known/test_lists.py` (1901), `known/test_sick_boxes.py` (1920) | New expected failures | They replace nothing. **Both are missing labels with no proof,** so they are open bugs and no limits. |
| `sim/test_sick_boxes.py`, `check/test_disclosures.py` | Two new tests, and a new message with no fields | Stricter |
| `known/schedules.toml`: 21577, 22329 (1080), 21468 (1940) | Now expected to fail | **No.** None lists a loss, a wrong answer or a missing label. In 21468 the last eleven misses were refusals or had labels, by its trace. Each cause is partly inferred, and the slow handover of 22329 was not traced. |
| Mutations: a restore forgets that the list is settled, and emptied disks add to a quorum | Each has a new story, since other guards now cover the old one | Yes, by reading. The same lines are changed, and the old stories stay. The second story lowers `_TOLD_APART` to 4, in place of over 64 boxes. |
| The mutation that lets a phone take a foreign volunteer | Has a new story, on three seeds | Yes, by reading. The same line is changed, and the old story stays. |
| `sim/test_second_tries.py`, a hub that restarts | Three boxes have a turn as the expert | Stricter. The first is the old case. |
| `client/test_packaging.py` | `links/authority.py` must be left out of the embedded install | Yes. Every other module of `links` must still be in it. |

### The second stage

Every change since `6b7bccaa` was read, by a model that wrote none.

| Weaker without need | What had changed | Now |
| --- | --- | --- |
| `sim/test_recovery.py`, six times slower | Rested 5 s before the slowdown | The old timing is back, and **is expected to fail** ([2000](bugs/2000-slow-keepers-never-finish-comparing.md)). It passed before, at two starting times of four. The rested form must pass. |
| `known/test_late_receipts.py`, four of five boxes lose most packets | Became a passing test of 120 seeds, from 600 | **Seeds 424 and 586 missed a label,** and 424 still does. The other 480 are back, and are expected to fail (967). |
| `store/trips.py`: `shown` | Left out coarse answers, so some 40 checks that nothing is shared could not see them | An empty result means none of any kind. All pass. Checks of a single road's hour still leave them to `store/test_coarse.py`. |
| `lab check`, answers on no record (938) | Excused a machine that was only paused | Only a lost machine is excused |
| `deposits/test_delivery.py`, two waits | 3 s became the product's own `PASS_S` | A fixed 4 s. The second is forced: on five seeds the waits rose from 2.3 and 2.1 s to 3.3 and 3.1 s, so the slack is the same. Both receipts come within the grace. |

| Test | What changed | As strict? |
| --- | --- | --- |
| The recorder: an answer with a day's figures first | Is recorded as the answer that it was made from | Nearly. Forged figures are caught. A phone's own such answer is skipped if it published no weekdays under that version, since it looks like one that it relays. |
| Three ride tests | A wait of 240 s is before lights, a pause is 150 s and not 200, and a stop is 120 s and not 180 | Forced, since a stand of over 160 s on a clear road is no longer timed. The shorter stop is harder to find, and now must pass. New tests have stands of 185 and 270 s, and 200 s in a jam. |
| `sim/test_repair.py`, pings | 40 boxes, and not 60 | Forced, and **it accepts a worse result:** among 60 a lonely box pings 41 times a second, against a limit of 24. Another test bounds that. |
| `routing/test_ring.py`, an added box | 15 and 40 boxes may move a few zones | Forced, with a new bound |
| `operating/test_keepers.py`, retiring from 40 | A sixth of the zones may lose all their keepers in one step | Forced, and **it asks less.** 8 and 300 boxes are stricter. |
| `fleet/test_fleet.py`, `sim/test_far_keepers.py`, and tests of pieces, Bloom marks and corners | Replaced or deleted with the grid | Forced. No test has a silent box that others report through. |
| `known/test_wrong_matches.py` (952) | A banned turn is costly, and not impossible | It asks less than the expected failure did |
| Other expected failures that went (446, 653, 902, 1025, 1210, 1262, 1504, 1803, 1861, 1901, 1920) | Passing tests, some with a narrower expected failure | Yes |
| `deposits/test_handover.py`, a refill | 24 vans, and not 8 | Yes. The refill must still be under way. |
| Searches of disks, and the audit's | Look for packed bytes | Yes. They first find what must later be gone. |
| Store tests that add erased trips again | Say `if_erased="store"` | Forced, with the same assertions |
| `spec`: `LateRaces`, `Carries` | Deleted | Yes. `Races` and `Sides` now have their lateness and their clauses. |
| `spec`: the clause of `init` | Its faulty rule is twice as long | Forced. The old one is now safe, also in a longer story. |
| `spec`: `Hearing.listen` | Had no clause | `Races` now has older lists and a giver that is cut off. It holds in 733,039 states, and breaks if a giver never listens anew. That lists overlap is taken from `Successions`. |
| `deposits/test_receipts.py`, `scale/test_many_hubs.py`, triggers, `known/schedules.toml` | Lower limits, and fewer expected failures | Stricter |
| Mutations | Three have new stories, and others quote new lines | Yes, by reading |
| `known/test_missing_labels.py`, changes queued | An expected failure that searched 5,000 seeds became a passing test of 60 | **It sees less:** 60 seeds would not show the old fault of one in 1,300. Its author played about the first 4,000 and the reader the last 1,000, and none failed. |
| `sim/test_copies.py`, turns | Waits 0.5 s before each ask, and not after | Yes. One ask came sooner than a lender's next send, by its author's trace. The assertions are the same. |
| `client/test_freezes.py`, a trip | Its spy also records `ask_many`, by which a trip's legs now go | Yes. The assertions are the same, and a spy that saw nothing would fail. The question that the freeze catches still gets no reply. |
| `client/test_coarse.py`, an erase | Road 5's answer is awaited in the same 10 s in which 6 and 8 must go | Nearly. It may now be missing for part of that time, but 6 and 8 count as gone only in a poll in which 5 is answered. |
| The audit's drills | An earlier release's phone must get receipts too | Stricter |

## A class's pace beside a withheld road

`test_only_the_rider_s_own_questions_use_what_is_withheld` required that a stranger get no `nearby` for a withheld road. Since coarse answers, that failed for 17 secrets of 144.
It now allows a class's pace if the rider shares three other roads of that zone. A second reader found the product right, and asked for the three.
The test would not see the withheld road's trips enter a pace that other roads already give.

## Repeats, heirs, pleas and notices

Every change since `c507911b` to an existing test, model, mutation, judge or the gate was read, by a model that wrote none. The old form was played only where a row says so.

| Test | What changed | As strict? |
| --- | --- | --- |
| `deposits/test_heirs.py`, an erase in a zone that is given up (2342) | One heir started late | **Weaker without need, and restored.** The old story still passes, and now both are told. |
| `sim/test_copies.py`, a hot zone at 350 questions a second | Nothing, but with deposits its first seed now takes the expected failure of bug 1083 | **The product is worse there:** 94.3% are vouched for, where 97.3% were. The test excuses anything over 80%. That seed has since come back to 98.1%, but [8 of 14 are under 95%](repeats.md#figures). |
| `store/test_rows_like_erased_ones.py`, what 0.8.0 erased (2560) | Its imitation of 0.8.0 also sets that release's revision, and a case is added | Not yet read by another. The assertions are the same, and both kinds of erase hold on a store of the real 0.8.0. |
| `deposits/test_live.py`, a box and a sleeper; `deposits/test_withdrawals.py`, an erase leaves answers | A keeper must show the change at once, and the phone's entry after 1 s | Forced. The entry had to at once, but the promise allows 10 s. No story added that second to a rule that needs the whole grace: [bug 2580](bugs/2580-a-repeat-outlasts-the-grace.md). |
| `deposits/test_routes.py`, a keeper that stalls, and each leg alone; `sim/test_second_tries.py`, `asking_town` | They wait out the entry's repeats, or empty them | Yes. Otherwise no keeper would be asked. |
| `known/test_moving_zones.py`, 2340 | One heir starts late | Yes. The old story is a passing test in `deposits/test_heirs.py`. |
| `known/test_sick_boxes.py`, two cases of 1920 | The phone's delay is 8 s, and was 4.5 and 2.5 s | Yes. Both old cases were played and pass, and 5.5 and 4.5 s are now passing tests. The README's case of unmet boxes among many has no expected failure. |
| `model/test_same_days.py`, 653 | It passes, for all 60 roads. A narrower expected failure takes its place. | Stricter |
| Expected failures of 967, 1210, 1404, 2100 and 2240, and schedule 20169 | They pass, with the same stories, seeds and limits | Yes |
| `store/test_rows_like_erased_ones.py`, 2282 | They pass, with the erase's clock at noon. The store of 0.8.0 lacks `erased-map` too. What an erase leaves is read from every file of that date. | Yes. An erase's time now matters, and a later trip must be stored. |
| `sim/test_pleas.py`, the end of a cut | Its name says "no lasting label" | The body is the same. An urgent plea may now cost a few seconds of labels, which it does not count. |
| `links/test_radios.py`; `maps/test_commands.py` and `test_mapfile.py`; `store/test_former_releases.py` | They read deleted code, and now read suspicion, a revision's turnover or a whole scan | Yes, for what is left |
| `ablations/test_ablations.py` | A value is compared to a millionth, and a cost was exactly | Yes. A lesson must now move it by more than that. |
| Tests of an unknown mode, and of roads' modes | `boat` for `tram`, and tram tracks left out | Forced |
| `deposits/test_ready_replies.py`, `sim/test_askers.py`, `sim/test_links_on_demand.py`, `fleet/test_judged.py`, `files/test_importing.py`, `client/test_packaging.py` | New names or arguments | Yes |
| Mutations | They quote new lines. "A ready deposit hides the keeper's new answer" went with its code. | Yes, by reading. Another names the same story. |
| `spec/pasts.py`, the gate | A field, sizes and a part were added | Stricter |
| `lab/check/receipts.py` | A box's return begins a receipt's 10 s only in its own zones, unless there is a cut or it completes two thirds | Yes, by reading. No other return can make a receipt due. |

Three of the notices' tests were changed before they first landed.

| Test | Verdict |
| --- | --- |
| A power cut waits for the founding to end | No notice was lost. In six simulated cuts within 0.5 s of `init`, with one box wiped, it was on all four disks. Replies were labelled and lacked it until `ca lost`, and then had it. In six cuts 1 s or 3 s later it was served with no such step. |
| Keepers are replaced one for one | It also passed with all four retired at once, and with a 15th box that moves the whole zone. |
| Among 70 boxes, it reads disks | Sound. It also asks every box. |

### Not yet read by another

| Test | What changed | Why |
| --- | --- | --- |
| `sim/test_links_on_demand.py`, slow dials | Each of its three questions is for another road. Its limits and timing are the same. | An entry now repeats a reply for a second, so the same road again needed no dial |
| `deposits/test_sending_twice.py`, a strained hub | It runs twice: with a cached reply, as before, and with one that is made anew. Its limits are the same. | A cached reply has its own check of the load, so the other check went untested |
| The mutation "a ready reply outlasts its expert's lease" | It is told by a new story in `routing/test_leases.py`, in which a renewal goes unanswered. The old story is unchanged. | The old story no longer failed with that fault |

## A later reading

Someone who wrote none of them read the changes from `ffd9c463` to `f146816c`, but for those in `tests/transit`.
The stories of slow dials, of a strained hub's reply, of replies sent as bytes and of 0.8.0's erases are as strict or stricter. Two mutations have other stories, which need the same fault.
The gates of meltdown and herding in `bench.failures` are new, and hold the product only to what it reaches under bug 2481, not to their aims.
Nobody else read the tests that trams changed: two now name `boat` as the unknown mode, one looks at streets and not tracks, and `transit` is left out of an embedded node.

## A change that every box has forgotten

`lab/check/news.py` no longer expects a hub that was cut off to learn of a change with a receipt, once every disk that could have had it is lost ([bug 2700](bugs/2700-a-change-that-every-box-forgot.md)).
That is looser than it was, and as strict as the promise. No existing test changed. It has had no second reader.

The same reader checked bug 2700's change to the checker. The promise's 10 s begin only when a hub that still runs has learned of a change, so the old check asked too much.
A reply with no label, or after 3 minutes, still fails. Schedules 21469, 22059 and 23179 are no longer listed, only because their draws moved. Bugs 1117 and 1119 stand.

## Two more schedules with late receipts

21169 and 21242 are now expected to fail with `late_receipt`, under open [bug 967](bugs/967-late-receipts.md). That is looser than it was. Each has two receipts that are under 0.5 s late, and no loss, wrong answer or missing label.
21369 was later listed too, with three that are up to 1.8 s late. 21109 passes and is no longer listed, though bug 1080 stands.

## Two stories of copies

In `sim/test_copies.py`, one assertion in each of two cases is now expected to fail, on seed 1 alone. That is looser than it was. No limit, timing, workload or seed changed.

- **The hot zone at 275 questions a second, with deposits,** answers 93.8% where it should pass 95% ([bug 1083](bugs/1083-stories-that-fail-on-some-seeds.md)). That check now comes after the erase's. The share must still exceed what the keepers alone could take.
- **A copy takes in turns,** but the phone that asked has left its volunteers ([bug 2760](bugs/2760-one-new-turn-drives-a-phone-from-its-volunteers.md)). The story now also demands that all ten answers are vouched for and alike, and that a copy serves the turn to some phone.

Seed 2 of `test_slowed_keepers.py`'s keeper is now a test of its own, with the same limit, and is expected to fail under bug 2750. Nobody else checked that.
Schedule 25003 is no longer listed, only because its draws moved.
That mark has since gone, with the fix of 2750, and seed 2 is back among the others.

## A notice through a power cut

`test_it_outlives_a_wipe_and_a_power_cut_and_no_old_disk_brings_one_back` failed because of [bug 2860](bugs/2860-caught-up-before-the-disk-says-so.md), which is fixed in the product.
It also raced the wall clock, though no run was seen to lose: the last notice before the cut lasted 25 s, and four starts and a recovery had to fit into those.
A notice of five minutes, which outlasts all the test's waits, is now given beside it and must always survive. The short one must always end, and must be served first unless under 10 s of it are left.
The faults and the waits are unchanged, and a cleared notice still may never show.

## The stories of bugs 2583 and 2620

Both now pass, and have moved to `sim/test_pleas.py` and `sim/test_copies_grace.py`.

- The second searched 60 seeds for a failure, and now plays the first 12, which have both known failures. It also cuts a volunteer off when its keeper labels for a plea.
- The expected failure of bug 1920 for a restarted box has a delay of 3 s, since 2.5 s now passes. That case is in `sim/test_pleas.py`.
- The story of [bug 2840](bugs/2840-a-phone-that-was-lately-strained-sends-no-pleas.md) was at first expected to fail. That bug is now fixed, and the story passes in `sim/test_copies_grace.py`.

## A reading of those changes

Someone who wrote none of them read the changes from `9da9b6eb` to `c12b9825`. No new mark covers a loss, a wrong answer or a missing label.

| Test | Verdict |
| --- | --- |
| A notice through a power cut | It was weaker. The last write before the cut had become the short notice, whose loss slow starts could hide. The notice that must survive is now written last, and the test passes. |
| Bug 2620's story | Sound. With its former cut, all 60 former seeds pass, and the latest vouches 0.61 s before the grace ends. The suite plays 12, which include both that failed. |
| Bug 1920's mark | It left out 3 s, which also fails, so it is now at 3 s. The former 2.5 s must pass. The labels that are missing there are an open bug, and no limit. |
| The stories of bugs 2583 and 2840 | Stricter. Both must now pass, and the first has a further case. |
| Bug 2760's mark | Its cause is traced, and the answers are checked more closely than before. It still fails only at the marked check. |
| Bug 1083's mark | Looser: that case must answer 87%, where it had to answer 95%. The refusals are traced, but not why two askers stayed with a full keeper. The check of erased answers still binds. |
| Bug 967's three schedules | Looser, for `late_receipt` alone. Their messages are traced, but the wait behind them is inferred, and none was shrunk. The reader did not play them. |
| Alerts | No case changed, and two were added. The alerts themselves are looser: among seven boxes or more, one that stays down now raises neither of the two. |
| Bug 2400's test | It finds one `false_pool` with the fix taken out. That the two lost runs had this cause is likely, and cannot be shown. |
| `spec/`, one mutation, `sim/test_few_heartbeats.py` | They quote or read new code, and take out the same clauses. This is by reading. |
| `check/test_disclosures.py` | It allows a step's `ms` and `cause`. A cause names boxes, or the alias of an expert with a better offer, and no rider. |

`spec/probes.py` has no step for a disk image that is rolled back. In a story on two seeds, an image was taken while a probe was open and had its number.
After the rollback all 16 later deposits were still served, as they were with an image from after the probe. That is [bug 920](bugs/920-rolled-back-phone-shares-again.md), which now covers those moments too.

## The store's secrets are seeded

`store/test_checkpoints.py`'s story of an area that could not be saved failed once by chance. It needs the areas to hide some further road, which is a secret draw.
With 2 of 150 secrets they hide none, as the rule allows. A restarted store hid the same roads with all 150, which is what the story is about.
No assertion changed. The tests in `tests/store` that use no real clock now draw their secrets from a generator that their own name seeds.

## Schedules whose draws moved on `c12b9825`

| Schedule | Now | Why |
| --- | --- | --- |
| 21055 | Expected to fail, by `late_receipt` | Looser. A phone waits out a back-off before its first deposit at the boxes, and a cut then takes a keeper. That is traced under [bug 967](bugs/967-late-receipts.md), and the checker finds nothing else wrong. |
| 21169 | Must pass | Stricter. No fix was made to the wait that it showed, so it passes by its draws, and bug 967 stands. |
| 21109 | Expected to fail, by `central_index` | Looser. A stand-in holds 6 of 24 contexts, just as [bug 1080](bugs/1080-stand-ins-are-a-central-index.md) had recorded for this seed. Its zones were counted again. |
| 21469 | Expected to fail, by `late_ready` and `late_receipt` | Looser. Five starts are late behind the crowd of [bug 1117](bugs/1117-stalling-boxes-start-late.md), and one receipt by 0.11 s, under [bug 967](bugs/967-late-receipts.md). Both are traced, and the checker finds nothing else wrong. |

## A reading of those, and of the last changes to routing

Someone who wrote none of them played the four schedules on `7479f1ce`, and read the rest. No new mark covers a loss, a wrong answer or a missing label. The traces were read, and not made again.

| Change | Verdict |
| --- | --- |
| 21469 | Looser, and as listed: five late starts and one late receipt. The judge excuses 25 more starts and 11 more receipts, of nodes that are paused again and again. Why two phones had no call open for 3 and 4 s is not traced. |
| 21055 | Looser, and as listed: three late receipts. Its cause is traced, and a shorter pause that mends it is known but not shipped. |
| 21109 | Looser, and as listed: one box holds 6 of 24 contexts. |
| 21169 | Stricter. It passes. |
| The store's seeded secrets | Sound. The story's `>` needs a draw that the rule does not promise, so the test was wrong, and no assertion changed. Draws within a test still differ. Each test now meets the same secrets in every run, so repeated runs no longer search for a bad one. `store/test_checkpoints.py` passes. |
| A crowded hub ends bridges (bug 2960) | Sound, by reading. It does nothing on a list of 256 or fewer, leaves 16, and touches no neighbour's link or link on demand. Its test passes, and fails with the rule switched off. But that test lowers the 256 to 100, and few schedules draw over 256 boxes. |
| The same, where a bridge is all that joins two groups | It goes by the guest's word alone. A guest whose own neighbours are all on its side can so lose such a bridge, if the hub has 16 others. It should then ping and dial again, and come last in the order. That case was not played. |
| Seats that come as a list | The old and the new reading agree on 5,004 lists. The decoder bounds each seat, and so the memory. |
| `describe` looks at 150 seats | Sound. It changes only which boxes a sentence names, and no cause or label. On a longer list, a flapping box is named only by its neighbours. Its tests pass. |

## A reading of the changes since 0.9.0

Someone who wrote none of them read every test, checker, mutation and model that lost or changed a line since `dc45528c`.

| Change | Verdict |
| --- | --- |
| Assumption 8 of `spec/` | It was made looser, which hid a wrong answer, and has been put back ([bug 3112](bugs/3112-a-list-before-its-boxes-strands-zones.md)). |
| `test_every_call_in_the_openapi_document_behaves_as_it_says` | Its second box was cut off from the first, so its export is now rightly refused. It has a network of its own, and the checks are unchanged. |
| `coarse_hours_link_zones` | Looser. It let a phone's `busy` be any of 42 values, enough to name the hour. It now allows only the three that a road has and the seven that a class has, and a planted hour is caught. |
| What that level tells | Whether a road's quietest trip was at night, by day or in the rush. It moves only in steps, and is far from placing a trip within 10 minutes. But it is new, and a night worker's is alike in all zones. [The thief who gained nothing](spread.md) was not tried on such riders alone, so that it links nobody is not shown. |
| `still_labelled` | New, and narrowed after a seed failed it. It counts only `catching_up`, so an `expert_lost` that never ends would pass. No check of 0.9.0 was loosened. |
| `test_narrow_links.py` | Its author had raised the bytes from 2.25 to 2.5 times, and the runs from 6 to 8. Both limits are back, and pass. The worst seed sends 1.51 times. |
| `test_rolled_back_images.py` | The erase of everything had lost its first set-up. Both now run. In the first, the phone now finds its forgotten past and reports the longest lease, not the network's hour. That errs safely, and is asserted. |
| `test_pacing.py` | Sound. The old one fails on an unlabelled answer that is the van's own and the best. Any other must still be labelled. |
| `test_givers.py` | The same assertions, for a box that keeps its key. One with a new key no longer sweeps, which `scale/test_one_boxs_trouble.py` holds. |
| `test_copies_grace.py` | As strict. The product now names a zone by its place. |
| `check/test_disclosures.py` | Still exact. Besides `busy`, the new fields are spreads, pooled figures, versions, the operator's notices and the hubs' own state. |
| Four mutations | Each is still caught by the same story. |
| `spec/heirs.py`, `spec/pasts.py` | They follow the new rule, keep their claims, and gain clauses. This is by reading. `spec/cells` checked no shipped code. |
| The erased stretch of a ride | It now runs on a box. A phone leaves out another journey at the same time too, and says so in its receipt. |
| `keepers/full_disk_drops_a_closure`, ported | As strict. The original can no longer fill the disk. The port fails on 0.9.0 by the lost closure, and passes now. |
| `operator/ca_lost_does_not_start_a_phone_networks_first_boxes`, ported | Not the same test. The original still sets up and still fails, since the fix added a step to the guide. The port takes that step, and is stricter after it: the boxes must name it, and the labels must end. It passes now, and fails on 0.9.0 because no box names the step. |
| A gzip log that is cut short | Its case is gone, with the behaviour: it no longer gives its first rows. A new test shows that no wrong bit gives a false row. |
| The test of wrong bits in gzip files | Another reader found that it was made stricter, and that a test of a cut file was added. |
| The two changes to `sim/test_copies.py` | Both are as strict on the product, by another reader. |
| `enrol/files_of_090_again_are_doubled`, ported | As strict on the new release, by reading. One line differs. The original allows 156 rows, which 0.9.0's own feed passes by one before the new release runs. The port allows the larger of 156 and what that feed stored, so one more row still fails it. With `--control` the first feed is the new release's, and the port no longer bounds that. Neither would notice lost rows. |
| The rest | As strict or stricter, by reading. They follow new names and interfaces, lose a mark, or had asserted a bug. |

Receipts now wait for former keepers, which hid the mutation "two thirds of the list before will do" among four boxes. Its story gained a case of twelve, which catches it.
