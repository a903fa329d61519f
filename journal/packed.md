# Running the city, not simulating it

## The problem

Until 0.3.0 everything above 1,000 devices was [simulated](scale.md), and Marrowford's figures were
extrapolated. A simulated node never runs out of processor, so the simulator cannot show what happens
when hubs are too busy. That turned out to be the thing that matters. A process for each device
stops near 1,000 devices a machine. [The manual](../docs/scale.md) has the current figures.

## Choices

| Question | Chosen | Left, and why |
| --- | --- | --- |
| Sockets | One a process. Each datagram carries two virtual addresses, and the receiver holds it for the city link's delay. One that is over 1 s late is dropped. | A socket a device: ports and descriptors run out. |
| The switch | Batched reads, timers in buckets, compiled. | In plain Python it took about 45% of a process. |
| Whose packets first | Hubs have processes of their own. On a machine with one process, hubs and phones take equal turns. | One unbounded queue collapsed. Hubs first collapsed sooner: starved phones go searching. Equal turns in every process, as in 0.4.0, still had a box wait behind a thousand phones. |
| Pace of joining | None: all hubs start at once, and then all phones. | *Superseded:* 0.4.0's director started 30 to 60 boxes a second, and slowed the phones as processes lagged. That hid that the product could not pace itself. |
| Order of joining | Hubs, an idle spell in which they are measured, then phones, then `init`. With over 100 phones a box, `init` comes before the phones. Among over 100 boxes, each phone draws four seeds from them all. | One seed for each 4,000 phones held 32,000 to about 300 joins a second. An `init` before that crowd had hubs label for 130 s. Without `init`, hubs seasoned at different moments, spans grew from 2 zones to 13, and the run collapsed. A second `init` at the end went to 220,000 links at once. *Superseded:* the most confident phones first, which spared the keepers work that a real city gives them. |
| Phones that share a processor | They start at once too. `--phones-over` spreads them over a fixed time, whatever the network does. | Starting the next when the process has time to spare would be pacing again, and unseen in the command. |
| Records of a lost machine | The journal is flushed before each packet is sent. | Flushing every 0.1 s lost the last visits, which read as a hidden hop. |
| The list of hubs | The plan's authority seats them all in one step. A process holds one decoded copy. | A list for each enrolment would start 4,000 boxes on 4,000 lists, and each machine has only a copy of the authority. |
| One runner | [One entry, plan, gatherer and report](runner.md). | The two ways of hosting stay apart: one drives real nodes through HTTP, signals and disks, and the other calls routers. |
| The world | A map, a recipe and a census of who knows what. Each machine generates its own devices. | Everyone's habits on each machine do not fit. A sampled census would cut off the tail. |
| Judging | The usual checker on slices of the zones, and the scores add up. | A sample of questions needs every offer for its contexts anyway. Slices score them all. |

The rivals for sockets, the world and judging were not built.

The whole city's world was generated: 2,226,400 devices and 3.16 billion past observations. Its
census took 5.5 minutes on 5 cores, and is a few megabytes.

## The runs

Virtual machines of 8 cores, whose speeds differed by up to a factor of two. Their network took about a
core each, and 5 to 10% of their time was stolen. All were paced, and hubs shared processes with
phones. The last three used the router of `a43b833` with the
cached bars of `3efe84b`.

| Devices | Machines | What happened |
| ---: | ---: | --- |
| 222,640 | 10, 16 | Collapsed in every try. The best joined at 900 phones a second, and collapsed as the storm began. |
| 556,600 | 100 | Collapsed while joining, after we overrode the pacing to 1,700 a second. Not tried again. |
| 222,640 | 40 | Pacing overridden. 99.37% good for 60 s, 95.3% to 80 s, 38% to 100 s, then nothing. 40,754 late and 188 missing replies. |
| 222,640 | 40 | Seed 1606, 320 s: the manual's largest run. |
| 111,320 | 20 | Seed 1608, 200 s, 200 fog boxes, 2,500 segments, 1,000 questions a second. |
| 55,660 | 10 | Seed 1609, 300 s, 100 fog boxes, 1,250 segments, 500 questions a second. |

We meant to run 100,000 devices on one machine. Joining them takes about 10,000 core-seconds, and we
could not have a large machine for that long. The whole city would need about 400 of these machines
(extrapolated).

Against a process for each of 1,000 devices we used seed 1610. With an earlier router and 5,000
questions a second, the processes overloaded the machine: 98.39% against 100.00% packed in `rush-hour`,
and 19.08% against 98.21% in `storm`.

## What the runs showed about the router

| Symptom | Change | Measured |
| --- | --- | --- |
| Each join cost 0.3.0's router about 200 ms of processor. | The new router. | |
| A joining phone sent its summary twice to each keeper. | The first waits for advice. | 6 summaries a join became 3. |
| A hub's periodic work came all at once, or grew with the number of hubs. | It sweeps along the line, and is throttled. Above 64 hubs, some gossip about suspects stops. | Not measured apart. |
| `Row.bar_for` walked long rows: 24 to 63% of the hottest processes. | A row keeps the entries that can bar. | 6 to 22%. Joining went from 130–460 phones a second to 1,300, together with other changes. |
| A wire cost 32.5 KB before it had a session. | It is built lazily. | 3.5 KB. The model takes 11 KB, and credentials 8.7 KB. |

The largest run's commonest messages were 22.1 million deliveries and their acknowledgements, 16.3
million pulses, and under 3 million each of queries, advice and bars.

## Wrong guesses

- We thought that relaxing `may_bar` would shorten the long rows. It gained nothing.
- Twice we took the director's slow pace for timidity and overrode it. Both runs were lost.

## Open

- Overload does not heal: once hubs lag, probes fail, phones search and dial again, and hubs lag more.
- An adviser knows only its fellows' crowds, so central hubs reach 8,655 links against a median of 1,036.
- 97% of phones kept their links. With an earlier router only 45% were experts for anything, so more
  should rest. Not traced.
- Under overload, logs had a few failed decryptions and untrusted handshakes. Not traced.
- Memory was not measured apart for a phone and a loaded hub. A hub with no phones takes 0.55 MiB.
