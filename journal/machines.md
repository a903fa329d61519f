# Judging a run on several machines

**The problem.** On one machine the lab makes every fault itself, and SIGKILL spares unsynced writes.
Real partitions and power cuts happen outside the lab, and take a machine's apps and recorders along
with its nodes. The checker must neither blame the network for that nor excuse too much.
[The manual](../docs/machines.md) has the hardware and the current figures.

**The same faults, five times.** Each run had 2.14 to 2.19 million questions and 13 power cuts of a
machine. None lost an acknowledged observation.

| Nodes' commit | Change | Late replies | Missing labels | Good share |
| --- | --- | --- | --- | --- |
| `6f78d77` | | 30,517 | 1 | 86.28% |
| `6f78d77` | A rejoining machine starts its apps before its nodes. | 1 | 1 | 87.48% |
| `165e7e7` | Nothing is vouched for across a link that has just been reunited. | 1 | 4 | 89.95% |
| `7c1a6f6` | Among much else: experts keep looking for fog keepers, a client that is kept waiting gives up sooner, and hubs pace handshakes. | 0 | 0 | 91.44% |
| `ee3803a` | Spare keepers on a short line, a keeper starts over after the small side of a cut, and newcomers are dialled within 5 s. | 0 | 0 | 72.34% |

The third and fourth runs, to set beside the manual's figures for the fifth:

| | Third, `165e7e7` | Fourth, `7c1a6f6` |
| --- | --- | --- |
| Good share in the worst 5 s | 38% | 29% |
| Back above 98% after the two heals | 18 and 19 s | 11 and 17 s |
| Ready in time, of 1,625 restarts | 927 | 1,159 |
| Slowest restart | 11.5 s | 9.5 s |
| Good answers with a needless label | 18% | 20% |
| Largest phone | 70 MiB | 41 MiB |

The fourth asked 2,185,255 questions, waited at most 395 ms and kept all 673,599 acknowledged
observations. Of its 172,182 misses, 57% followed the two heals, and half were the client's own `busy`.
Its one-way cut stayed near 85% good with no machine over 91% busy, so that loss is not for want of
processors. Every run had different virtual machines. The founder's was 45% busy in the fourth against
74% in the third, so we cannot credit the code with the differences.

**Why the fifth run served so much worse is not settled.** Its machines were slower. Before the first
fault, under the same questions, programs that had not changed also took more processor time:

| Cores in use on a machine, 5 to 18 s | Fourth | Fifth | Rise |
| --- | --- | --- | --- |
| Tunnels | 0.27 | 0.33 | 21% |
| Rest of the system | 0.55 | 0.68 | 25% |
| Apps and lab | 0.46 | 0.59 | 27% |
| Phones | 1.66 | 2.22 | 34% |
| Fog boxes | 0.29 | 0.39 | 36% |

That left 1.8 of 6 cores spare where there had been 2.8, and heals and restarts had already filled
machines in the fourth run. We take this to be the main cause. But the nodes' use rose more than the
rest, and spare keepers mean more offers to deliver after a heal: the largest table held 38% of the
known contexts, up from 28%. Only running both commits on the same machines would separate the two, and
we have not done that. A short Python loop timed before each run did not show the difference: 31 to
77 ms, then 37 to 78 ms.

**The power cuts do test `fsync`.** With SQLite's `synchronous` turned off in a copy of the code, one
cut of all eight machines lost every one of 55,347 acknowledged observations, and `lab check` said so.

**Late replies that were the lab's.** A rejoining machine gave its load generator 3 s to start,
which was plenty for a dozen nodes on loopback. Behind 125 starting nodes it came up as much as 5.6 s
after its first question was due. A longer lead would have left more questions out, and would still
have been a guess. Started first, the generator is ready in about 1 s and asks while the nodes are
still coming up, which is the harder test. The single late replies of the next two runs missed by
1.6 and 0.2 ms, on machines with no idle processor. They stay counted.

**A frozen machine.** Apps that woke from an 8 s freeze refused every overdue question, and a
rehearsal counted 798 late replies. Excusing every reply near an outage would also hide real ones
just before a power cut. So `lab merge` drops only what a frozen machine recorded between its pause
and half a second after it woke.

**Missing labels that were routing's.** In the first two runs an offer rose during a partition.
Just after the heal, an asker from that side reached a keeper from the other, which doubted only the
old figure. Two thousand simulated fault schedules had not found it. These runs differ in having
3,000 observations a second, so that offers change everywhere during every cut.

The third run's four have another cause, which is not proven. The expert had restarted inside a
partition, and 17 s after the heal it still kept its own zone as a volunteer. Its new offer reached
a keeper from its own side within 3 s, and had not reached one from the other side after 13 s. An
expert that counts enough keepers does not look for more, which would explain it. Since `6ef5f3c` it
looks until a full set of fog boxes is linked. In the fourth run the same phone restarted inside the
same partition and raised that offer at 89 s, and all 15 questions for the context from then until the
next fault got the new answer. That agrees with the explanation without proving it: the five asked
after the 10 s allowed all went through a keeper from the expert's own side.

**The simulator cannot stand in.** We played the same world and timeline there, on city links with one
seed. `448eb8f` broke no promise, but neither did `165e7e7`, so that confirms nothing. Both had a good
share of 98.3 to 98.4%, and were back above 98% within 4 s of each heal, against 18 and 19 s on the
machines. The simulator charges no processor time, which is the likely difference.

**Losing a machine at peak.** We first played 20,000 questions a second, and then saw that the lost
machine took an eighth of the askers with it. The second world asks 23,000, so that 20,000 remain.
These three runs broke no promise and were back above 98% in 3 s. The first has seed 9002. The manual's
run, on `ee3803a`, shared the fifth fault run's slower machines. We abandoned one attempt at it before
the fault, unjudged, because our script had given one machine a start time 20 s early.

| Questions a second, before and after | 20,000 and 17,500 | 23,000 and 20,100 | 23,000 and 20,100 |
| --- | --- | --- | --- |
| Commit | `6f78d77` | `6f78d77` | `7c1a6f6` |
| Good share | 99.85% | 99.53% | 99.51% |
| In the worst 5 s | 97.5% | 96.7% | 96.4% |
| With contexts weighted equally | 99.82% | 99.27% | 99.23% |
| Wait, p50 and p99 | 56 and 207 ms | 57 and 221 ms | 56 and 219 ms |
| p99 in the 10 s after the loss | 352 ms | 368 ms | 355 ms |
| Mean processor use of the busiest machine | 63% | 75% | 59% |

**Wrong guesses.** We sized the machines for questions: six cores each were about 60% busy at 20,000
a second. Half that rate with 3,000 synced writes a second filled them during restarts and heals. We
kept the workload, since the promises must hold on a busy machine too.
