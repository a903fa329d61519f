# The journal

Each entry records one decision: the problem, the options with their numbers, and the wrong guesses.
Its figures and words are those of its time. [The docs](../README.md#docs) describe the present.
[Bugs](bugs/README.md) have an index of their own.

| Entry | Decision | Superseded |
| --- | --- | --- |
| **The job** | | |
| [main-job](main-job.md) | The good share as the number to chase | |
| [worlds](worlds.md) | Workloads that are hard in the right way | |
| [baseline](baseline.md) | The first commit that did the job, and its figures | |
| [fleet-share](fleet-share.md) | Measuring a city that sleeps | |
| **Routing** | | |
| [interfaces](interfaces.md) | Folders by job, a view of membership, a table's methods, and boxes that differ | |
| [list](list.md) | The authority's list of hubs, presence, stand-ins and volunteers | |
| [repair](repair.md) | Pressure, and repair that is bounded | |
| [coming-back](coming-back.md) | Why half-busy hubs stayed down, and shares in a surge | |
| [delivery](delivery.md) | What made 4,000 boxes slow to take their phones | By deposits |
| [city](city.md) | Running the whole city, and what it costs | |
| [cut-offs](cut-offs.md) | Cut-offs that an agent's phones share, and no herd | By deposits |
| [joins](joins.md) | Fewer homes and handshakes, and the busiest box | |
| [beacons](beacons.md) | What a phone's watch costs, and one slow keeper | By deposits |
| [restarts](restarts.md) | Second visits, wandering queries, dead runs and needless resends | |
| [deputies](deputies.md) | Strong phones that stand in for a full hub | By copies |
| [labels](labels.md) | When to vouch for an answer, and how that is checked | By receipts |
| [label-holes](label-holes.md) | Short outages, lone bridges and boxes that never met | |
| [idle-radios](idle-radios.md) | Waiting for an idle radio, and the stale last resort | By deposits |
| [leases](leases.md) | A lease of one second, for a zone at a time | |
| [learning](learning.md) | What each way of learning is for | In part, by repair |
| [value](value.md) | One value for every next hop, shortcuts, and homes by likeness and capacity | |
| [second-copy](second-copy.md) | No second copy of a query | By the second try |
| [overlay](overlay.md) | Keepers along a line, and homes chosen by knowledge | In part, by list |
| [keepers](keepers.md) | How many keepers and experts, and where | In part, by list |
| [herding](herding.md) | Which remedy spares a popular expert or a full hub | In part, by repair |
| [scale](scale.md) | 0.3.0's router among 4,000 simulated hubs | By list |
| [upkeep](upkeep.md) | What a change of hubs cost in 0.4.0 | By list and repair |
| [slow-hubs](slow-hubs.md) | Probes for a slow hub | By repair |
| [swamped](swamped.md) | Hubs that cannot keep up with their callers | By repair and callers-turns |
| [newcomers](newcomers.md) | Linking to hubs that return together | By overlay and repair |
| [editions-in-routing](editions-in-routing.md) | Routing while the map changes | |
| [receipts](receipts.md) | Receipts, watermarks and labels, when keepers answer for sleepers | |
| [deposits](deposits.md) | Keepers that answer for sleeping phones | |
| [deposits-left](deposits-left.md) | What that router still lacks | |
| [deposits-on-real-nodes](deposits-on-real-nodes.md) | The keepers' file, and deposits on real processes | |
| [city-on-the-first-router](city-on-the-first-router.md) | The whole city on the first router | |
| [late-receipts](late-receipts.md) | Receipts across blocks, and through changes of the list | |
| [live-experts](live-experts.md) | Asking live, and networks with no box, on the router for deposits | |
| [membership](membership.md) | Hubs' membership under the rule for receipts | |
| [records](records.md) | What a record must carry for a phone that sleeps | |
| [sectors](sectors.md) | Keepers in different sectors | |
| [triggers](triggers.md) | What kept half-busy boxes down, once keepers answered for sleepers | |
| [whole-tables](whole-tables.md) | Tables that no fellow can make whole | |
| [no-boxes](no-boxes.md) | A thousand phones with no box | |
| [origins](origins.md) | Tables that share no past, and what may pass between them | |
| [named-disks](named-disks.md) | Lost disks that guess nothing, lists that time does not end, and what `init` waives | |
| [copies](copies.md) | Copies of hot zones | |
| [faults-on-the-first-router](faults-on-the-first-router.md) | Faults, on the first router | |
| [quiet-phones](quiet-phones.md) | Phones at rest, and which side they are on | |
| [second-tries](second-tries.md) | A second try that visits no node twice | |
| [short-buffer](short-buffer.md) | Letting the kernel drop a surge | |
| [slow-keepers-round-trip](slow-keepers-round-trip.md) | An entry never learned a slow keeper's round trip | |
| [pulling-news](pulling-news.md) | Hubs pull revocations and lists | |
| [blank-tables](blank-tables.md) | Blank tables, and handing a zone over | |
| [ends-of-records](ends-of-records.md) | The sender fixes when a record ends | |
| [slices](slices.md) | A keeper's work in slices | |
| [packed-tables](packed-tables.md) | Deposits as packed bytes, merging by digests, and why a zone keeps eight keepers | |
| [ledger](ledger.md) | One ledger of what a device has out | |
| [sick-boxes](sick-boxes.md) | Boxes that are sick, and not dead | |
| [pleas](pleas.md) | Labels for a phone that can end no handshake | |
| [few-heartbeats](few-heartbeats.md) | Presence among 10,000 boxes, with eight heartbeats a second | |
| [links-on-demand](links-on-demand.md) | Links between boxes, made when needed | |
| [cells](cells.md) | A proposed rule for several cells, checked before it is built | |
| [cells-built](cells-built.md) | Several cells, built and not shipped | |
| [pacing](pacing.md) | Pacing a device's records | |
| [notices-at-every-box](notices-at-every-box.md) | Every box keeps all notices, apart from the deposits | |
| [growth-and-loss](growth-and-loss.md) | Growth must not look like loss, and a loss names its zones | |
| [trimmed-deposits](trimmed-deposits.md) | What a keeper leaves of a deposit, on a full disk or after hearsay | |
| [unheard-is-a-doubt](unheard-is-a-doubt.md) | Missing opinions, and the doubts of every try | |
| [keepers-turns](keepers-turns.md) | A keeper's turn as records and riders grow | |
| [bounded-marks](bounded-marks.md) | Marks that name their own zones, in a heartbeat of a bounded size | |
| **Links and certificates** | | |
| [copies-under-loss](copies-under-loss.md) | Getting a change through heavy loss | |
| [slow-uplinks](slow-uplinks.md) | A link is given a second's worth, and resends only what was overtaken | |
| [transport](transport.md) | UDP, a TLS handshake, then bare AES-GCM | In part, by resumption |
| [packets](packets.md) | The cost of a packet, a handshake and an idle hub | |
| [resumption](resumption.md) | Tickets, and the price of a full handshake | |
| [callers-turns](callers-turns.md) | A crowd of callers at a slow hub | |
| [startup](startup.md) | Restarts, and pacing handshakes | In part, by resumption and callers-turns |
| [enrolment](enrolment.md) | How the list of hubs is signed and handed out | |
| [revocation](revocation.md) | Revocations that spread | In part, by revoked-keys |
| [revoked-keys](revoked-keys.md) | Revocations that outlast restores and wrong clocks | |
| [first-packet](first-packet.md) | A question in the first packet | |
| [quiet-sessions](quiet-sessions.md) | Sessions with no heartbeats | |
| [what-keepers-match](what-keepers-match.md) | How keepers find a revoked device's records | |
| [revoking-a-name](revoking-a-name.md) | Revoking a name with no clock | |
| **Maps and editions** | | |
| [comparing-maps](comparing-maps.md) | One strict comparison of two maps | |
| [map-file](map-file.md) | A map that is read in part | |
| [carrying-editions](carrying-editions.md) | How editions travel, and what replaced the vote on calendars | |
| [app-ids](app-ids.md) | Translating the ids that apps use | |
| [exporting-speeds](exporting-speeds.md) | Exporting speeds | |
| [matching](matching.md) | Matching GPS on the device | |
| [misleading-rides](misleading-rides.md) | Stops off the road, roads alongside and fixes in bursts | |
| [doubted-passes](doubted-passes.md) | Legs that may be no traffic are kept, and label their road | |
| [second-test-of-rides](second-test-of-rides.md) | Other ways into the faults of rides, hold-back and lost registers | |
| [openstreetmap](openstreetmap.md) | Segments from OpenStreetMap | |
| **The model** | | |
| [confidence](confidence.md) | What the confidence score means | In part, by history |
| [history](history.md) | A model that depends only on its trips | |
| [stops](stops.md) | Red lights, ferries and walkers | In part, by sketch |
| [consensus](consensus.md) | Second opinions: who replies, their age, and a crowd | In part, by pool |
| [filling](filling.md) | Filling a leg from another hour | |
| [sketch](sketch.md) | One sketch of a road's stops, and why equal slices lost | |
| [pool](pool.md) | A pool of 16, chosen by count and age | |
| [turns](turns.md) | Exits in the estimate, and not in the context | |
| [second-test-of-files](second-test-of-files.md) | Other ways into the faults of imports, erases, restores, lulls and days of the week | |
| [weekdays](weekdays.md) | A day of the week that differs gets its own figures | |
| [lulls](lulls.md) | A drop that may be school holidays | |
| [unsettled](unsettled.md) | A label for the first days of a change | |
| [keys](keys.md) | Slots for trams and coarse answers | |
| [coarse](coarse.md) | A road at any hour, a class of road, and a box's pace by the hour | |
| [news](news.md) | Three newer riders against a road's veterans | |
| [now](now.md) | A road's present time, from fog boxes, buses and vehicles' units | |
| [transit](transit.md) | Buses and trams | |
| [transit-chains](transit-chains.md) | A bus is timed along a chain of clear fixes, which a rest or a detour ends | |
| [notices](notices.md) | Closed and slow roads, as one record for each | In part, by notices-at-every-box |
| [recency](recency.md) | Who is newer, and one judge of it | |
| [checked-result](checked-result.md) | Checking what each day and turn is served | |
| [spread](spread.md) | How far the trips behind a coarse answer spread | |
| **Privacy** | | |
| [publishing](publishing.md) | Publishing without giving away a trip | |
| [hold-back](hold-back.md) | Holding fresh trips back | |
| [linking](linking.md) | Fields that link a phone's aliases | Its aim, by trip-ends |
| [private-areas](private-areas.md) | Hiding the centre of a private area | |
| [trip-ends](trip-ends.md) | Hiding the ends of trips, and the rider's own questions | In part, by bug 39 |
| [restores](restores.md) | Controls after a restore or a new map | |
| [journeys](journeys.md) | Journeys with gaps, and journeys under way | |
| [erases](erases.md) | Erases in slices, and by permanent ids | |
| [exact-erases](exact-erases.md) | Each erased row is marked with its own road, and an erase with no room keeps only its period | |
| [one-journey](one-journey.md) | One definition of a journey | |
| **The node** | | |
| [store](store.md) | The store, and controls that fail closed | In part, by losses and restores |
| [losses](losses.md) | The write-ahead log, and converting a store | In part, by bugs 1 to 3 |
| [map-changes](map-changes.md) | Trips and a map that changes | By comparing-maps and format-5 |
| [rollout](rollout.md) | Restarting every box, and a new map | |
| [input](input.md) | Files, bodies and connections | In part, by installs |
| [client](client.md) | The client, its stream and its throttle | In part, by lag |
| [deadline](deadline.md) | Replying in time on a starved machine | In part, by lag |
| [lag](lag.md) | One signal of pressure, and telling a freeze from it | |
| [phones](phones.md) | NATs, freezes and what an app can tell its node | |
| [installs](installs.md) | The node alone, and faults on other machines | |
| [processor](processor.md) | What a question costs, and why | |
| [hub](hub.md) | One hub on one core | |
| [format-5](format-5.md) | The model as a cache | |
| [identity](identity.md) | Telling a repeat from a new observation | |
| [commits](commits.md) | What one commit writes, and what SQLite promises | |
| [old-phones](old-phones.md) | Starting a phone that has years of rides, a quicker `hivewise ask`, and why `observe` is no quicker | |
| [store-machine](store-machine.md) | A state machine over the real store | |
| [csv-rows](csv-rows.md) | A CSV row is judged by itself | |
| [half-closed](half-closed.md) | Callers that stop sending, and headers that only trace | |
| [stalls-and-tests](stalls-and-tests.md) | A stall of the machine is no overload | |
| [rows-alone](rows-alone.md) | Offers and erases from the rows alone | |
| **The lab** | | |
| [replaced-tests](replaced-tests.md) | Independent checks of the tests that 0.8.0 and 0.9.0 changed | |
| [failing-schedules](failing-schedules.md) | What the schedules that failed on 0.7.0 were showing | |
| [cluster](cluster.md) | A thousand processes on one machine | |
| [packed](packed.md) | Many devices to a process, on real sockets | Its pacing of joins and its estimate for the city; in part, by runner |
| [runner](runner.md) | One runner, and judging a city | |
| [machines](machines.md) | Judging a run on several machines | |
| [checker](checker.md) | Whose reach counts, and how a trace is recognised | |
| [excuses](excuses.md) | The limits that a random schedule may still meet, with their proofs | |
| [disagreements](disagreements.md) | Where the manual of 0.7.0 promised less than the contract | |
| [costs-of-0-8-0](costs-of-0-8-0.md) | What the fixes of 0.8.0 cost | |
| [scripts-and-upgrade-of-0-9-0](scripts-and-upgrade-of-0-9-0.md) | The scripts of 0.7.0's bugs, the installs and the upgrade, tried on 0.9.0 | |
| [older-scripts](older-scripts.md) | The scripts of earlier tests, run again on 0.8.0 | |
| [audit](audit.md) | Checking the promises from outside | |
| [simulator](simulator.md) | Shards in lock-step, and what judges a schedule | |
| [fidelity](fidelity.md) | Why the simulator was too quick | |
| [simulated-processor](simulated-processor.md) | A processor for each simulated device | |
| [schedules](schedules.md) | Stories, random schedules and mutations | |
| [console](console.md) | The console's effect on what it shows | |
| [rivals](rivals.md) | Giving other designs a fair try | |
| [runs](runs.md) | Every run on 1,000 processes | |
| [gate](gate.md) | A gate for merges, and compiling only what changed | |
| [trimming](trimming.md) | How little of the product can go unseen, and the price of the rest | |
| [retold-stories](retold-stories.md) | Are the fault stories as strict through the new router? | |
| [audit-of-deposits](audit-of-deposits.md) | An audit of deposits | |
| [full-boxes](full-boxes.md) | Full boxes that die, and volunteers that are dismissed | |
| [outside-scripts](outside-scripts.md) | The scripts of earlier faults | |
| [ready-replies](ready-replies.md) | Ready replies | |
| [repeats](repeats.md) | One cache of replies, at keepers and at entries | |
| [repeated-rides](repeated-rides.md) | One ride, exported twice | |
| [routes-as-one-request](routes-as-one-request.md) | A route as one request | |
| [fleet](fleet.md) | One view of the fleet, and one token for every box | |
| [late-starts](late-starts.md) | Wiped phones that were ready late | |
| [enrolment-service](enrolment-service.md) | A key that can sign only phones | |
| [gaps-in-the-register](gaps-in-the-register.md) | The service finds a gap in its register by counts, so no clock has a say | |
| [address-families](address-families.md) | Phones on IPv6, and sockets that the system takes back | |
| [tcp](tcp.md) | Phones whose network blocks UDP, and apps with no Python | |
| [short-runs](short-runs.md) | `sync`, and a sleep with no file lock | |
| [embedding](embedding.md) | An embedded node with no socket and no web library | |
| [flapping-blocks](flapping-blocks.md) | Changes must get wherever heartbeats do | |
| [two-boxes-backlog](two-boxes-backlog.md) | A thousand phones' first deposits at two boxes | |
| [second-city](second-city.md) | 32,768 seats, and 10,000 boxes with sleeping phones | |
| [what-grows](what-grows.md) | What grew among 2,000 to 10,000 boxes in one cell, and a collapse on one machine | |
| [large-run](large-run.md) | Two tries at a run of 10,000 boxes, with its rehearsal, size and steps | |
| [second-reading](second-reading.md) | Whether changed tests and checkers are as strict as before | |
| [interface-speed](interface-speed.md) | Every interface beside 0.5.0 | |
| [fair-rivals](fair-rivals.md) | Rivals with deposits, and this release beside 0.6.0 | |
| [earlier-figures](earlier-figures.md) | The figures of 0.7.0 and 0.8.0 that the manual used to give | |
| [one-path](one-path.md) | One path for a phone's questions, sending twice, slow links and wakings | |
| [flat-profiles](flat-profiles.md) | Small savings in a hub, a long trip and `observe`, and what stops each | |
| [where-the-time-goes](where-the-time-goes.md) | What to speed up first, and 0.9.0 beside 0.8.0 on 1,000 processes | |
| [figures-of-0-9-0](figures-of-0-9-0.md) | 0.9.0 beside 0.8.0, the first version and the rivals, and which targets hold | |
| [release-audit](release-audit.md) | The audit of 0.7.0, with 20 and 132 boxes | |
| [last-checks-of-0-8-0](last-checks-of-0-8-0.md) | Two audits of 0.8.0, and 5,000 fresh schedules | |
| [last-checks-of-0-9-0](last-checks-of-0-9-0.md) | The audit of 0.9.0, and 5,000 fresh schedules | |
| [audit-of-accounts](audit-of-accounts.md) | An audit of accounts, named disks and eight keepers | |
| [audit-of-stage-2](audit-of-stage-2.md) | An audit of givers, packed tables, links on demand and moving zones | |
| [audit-of-stage-3](audit-of-stage-3.md) | An audit of repeats, notices, heirs, shortcuts and transit | |
| [givers](givers.md) | A keeper gives the receipt, and the entry keeps each record until then | |
| [no-added-work](no-added-work.md) | Eight keepers, admission by processor time, and overloads that fed themselves | |
| [labels-before-play](labels-before-play.md) | Hubs that label before a world begins | |
