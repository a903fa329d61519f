# The large run: its rehearsal, its size and its steps

**The question.** Do 10,000 boxes on real clocks and sockets carry 100,000 legs a second for 500,000 phones, through `metropolis`'s faults and a loss of power?
**The answer is no.** [In one try the boxes did not form](#on-100-machines), and [in the next they collapsed while phones joined](#the-second-try), so no question was ever asked.
This entry also says how to play it, and on how many machines.

**What one machine could not answer.** It holds the city's density with 160 boxes, and 2,000 boxes only with a fiftieth of their questions and under 8 ms of processor a second each.
On 15 cores those collapse under faults, and [on 32 they keep every promise](what-grows.md#2000-boxes-again), with up to 28 cores busy. So 32 cores hold no more.
They cannot show 10,000 forming through four seeds, dials among the whole map's 19,218 zones, or 1,500 boxes returning together under load.

## The rehearsal

160 boxes, 8,000 phones, 8,000 segments and 1,600 legs a second are the city's density. They played 120 s of `metropolis-no-surge`, seed 9201, by the steps below.
Five machines were stood in for, with 4 processes for boxes and 2 for phones each. One was killed at 108 s. Each column is one run, on 16 cores of an AMD EPYC whose other 16 were busy.

| | The bar | First, in network namespaces | Again at `6aa3a856`, on loopback addresses |
| --- | ---: | ---: | ---: |
| Fleet share | 99.5% | 94.9% | 99.84% |
| Its worst 5 s | 97% | 69% | 98.8% |
| Labelled | Under 3% | 15% | 2.4% |
| p99 wait | 200 ms | | **237 ms** |
| Late replies | None | 229 | None |
| Other broken promises | None | None | None |

In the first, most misses came with the five wipes, each of which [had every keeper unpack all its records](what-grows.md).
Its late replies all came while the lab's own processes for phones were stalled, and an app's last timer runs in those. Nothing was changed for that, and why they stalled was not traced. In the second the longest stall was 93 ms.

**The p99 still misses.** It was under 200 ms in 12 of the 24 spans of 5 s, and never under 169. Three held 45% of the slower replies: the cold start, the district's outage and the lost machine.
A phone's first question is 2.6% of the legs and 28% of the slow ones.

The costs below are of the first run. The second took 4.7 cores in all: 1.3 for idle boxes, 1.35 ms a leg at the boxes with faults and dials, and 0.6 at the phones. Its joins took 63 and 47 ms.

| Cost | Measured | Taken for the large run | Why it differs |
| --- | ---: | ---: | --- |
| An idle box | 9 ms a second at 8 to a process. In other runs, 3 ms among 1,200 or 2,000, at 80 or more to a process. | 12 | Heartbeats grow. The simulator's price for a box doubles from 2,000 to 10,000. |
| A leg, at the boxes | 0.95 ms | 1.2 | The second run |
| A leg, at the phones, with their wakings | 0.7 ms | 0.6 | The second run |
| A dial between boxes, both ends | Under 5 ms | 5 | About 3 a second for each box, until links cover the zones |
| Training a phone | 21 ms | 56, measured on the whole map | There a phone offers 259 contexts in 41 zones, not 114 in 15. |
| A join, at the boxes | 79 ms | 175 | The same. 30% is handshakes, which do not grow. |
| A join, at the phone | 62 ms | 100 | The same. 60% is handshakes. |
| A phone's memory, frozen | 0.14 MB | 0.35 | The same |
| What it leaves at the boxes | 0.2 MB | 0.5 | The same |
| A box's memory, after playing | 4 MB | 15 | The directory, and up to 2,000 links |
| An empty process | 0.03 cores, 0.11 GB | | A part of the whole map peaks at 2.2 GB, which its processes share. |

The third column is an estimate unless it says otherwise.

## How many machines

| While playing | Cores |
| --- | ---: |
| 9,000 running boxes, idle | 110 |
| Their dials | 135 |
| 100,000 legs a second | 180 |
| **In all** | **425** |

So the aim of 160 busy cores will be missed. Memory is about 600 GB, which 20 machines would hold: processors set the size.
A machine of 8 cores gives its processes about 6.3, so 68 would be full. The count must divide both 10,000 and 500,000.
**80 would be 84% busy, and 100 would be 67%.** 2,000 packed boxes that were under half busy were swamped when 300 came back, so 80 would answer nothing. Take 100.
[Forming](what-grows.md#real-sockets) succeeds with 7.5 ms a second for each of 2,000 boxes. 100 machines give each box about 55, of which about 20 are to spare. 1,000 boxes came through cuts and that return with about 10 to spare, and 2,000 did not with 4.

The machines are needed for about 40 minutes, or 530 core-hours: 3 to prepare, 2 to form, 10 for the phones, 15 to play, and perhaps 10 to cut and score.
Scoring was timed only at the rehearsal's size. By its files, each machine will fetch about 1 GB. Adding up 7.5 million questions took 13 s and 1.7 GB, so machine 0 will need about 17 GB for 90 million.

## The steps

**1. At home, before any machine is paid for.** The census takes 7 minutes on 6 cores or more, since one process sends the map to each part. It fills 44 MB, and `vendor` 500. Git ignores both.

```sh
make compiled
.venv/bin/pip install -c requirements.lock --target vendor .
.venv/bin/hivewise lab generate metropolis-no-surge runs/world --parts 100 --processes 16 \
    --devices 510000 --fog 10000 --segments 500000 --rate 100000 --seconds 900 --seed 9401
PYTHONPATH=vendor python3 -c "import hivewise._build as b; assert b.compiled"
```

The surge is left out, since ninefold would need thousands of cores. Judge it with `metropolis` on fewer boxes.

**2. Start the machines, and plan at home,** with their IPv4 addresses in order. Machine N is the Nth of them, from 0. The plan uses ports 10,000 to 11,000.

```sh
.venv/bin/hivewise lab plan runs/world --out runs/plan --hosts "$HOSTS" --first-port 10000 \
    --processes 10 --hub-processes 8 --phones-over 500
```

**3. Copy the clone, `vendor` and `runs` to each machine, and run this there.** It needs only the same Python. `$RECORDS` must be outside the clone, and on storage that a loss of power spares.

```sh
sysctl -q net.core.rmem_max=4194304; mkdir -p "$RESULTS"
PYTHONPATH=vendor python3 -m bench.network.machines runs/world runs/plan --machine "$N" \
    --records "$RECORDS" --results "$RESULTS" >> "$RESULTS/log" 2>&1 &
```

It refuses to start without the compiled build. Look at every machine's log within the first minute.

**4. Follow machine 0's log,** which has a line every 5 s. Give the run up if hubs still `miss hubs` five minutes after they started, or if their processes stay over 300 ms behind while phones join.

**5. When it says `played 810 s` or just after, cut the power of five machines,** but not machine 0. Then run step 3's command on those again. They do not rejoin, but score what they had.

**6. Machine 0 ends with `report.txt` and `report.json`** among its results, and the others then end too. Those and the logs are all that need be brought home.

## What may still go wrong

- A machine that vanishes with its disk stops the scoring: the others wait 30 minutes for its files, and then name it.
- Every box begins with no link to the keepers that its questions need, so the first seconds will be the worst. In the rehearsal they took three times the usual processor time.
- Forming 10,000 boxes through four seeds has not been seen on this code, and it is the likeliest thing to fail. That shows in the first five minutes.
- The district's 1,500 boxes return at 540 s. That is what finally swamped 2,000 on one machine.
- The whole census was taken and planned, and one part loads in 25 s. The steps were run whole only on small worlds.

## On 100 machines

`c12b9825` ran by the steps above, on 100 machines of 8 cores. **The boxes did not form, so no question was asked.** It was given up by step 4's rule, and cost 139 core-hours.

For the 300 s that the lab waits, all 10,000 missed some hubs. They took 180 cores, rising to 250, and sent a flat 290,000 packets a second. 35 s after `init` none was steady. 0.7.0 had formed in 67 and 98 s.

| Process, of 12 or 13 boxes | Busy | Where its time went, in one profile of 5 or 6 s |
| --- | ---: | --- |
| With a seed. Its machine took in about ten times the others' packets. | 80 to 99%, and 1 s behind | Others' heartbeats and its answers, 47%. The lab's reading of statuses, 17%. Packets with no session, 8%. |
| Without | 25 to 45% | Statuses, 43%. Heartbeats, 14%. Receipts, 12%. |

A status was slow because it sorted the names of all missing hubs, to say why the box did not vouch. That had been added an hour before, and never tried on a long list.

**The cause was [traced on one machine, and mended](bugs/2960-seeds-too-busy-to-let-a-city-in.md).** There 1,000 simulated boxes with slowed seeds stall as these did, and form with the mend.
That leaves the first question whole, and no single machine holds more than 2,000 boxes. So it is tried once more, at the same size and by the same rules for giving up.

## The second try

`7479f1ce` ran on 100 new machines of 8 cores, for 214 core-hours. **The boxes formed, and then collapsed once about 285,000 phones had joined.** 0.7.0 had collapsed at about 250,000.

| Time on the log, s | What happened | Boxes' cores | Packets a second |
| ---: | --- | ---: | ---: |
| About 65 to 215 | All boxes were let in, and heard each other. | Up to 385 | Up to 1.7 million |
| 215 to 346 | About 1,000 never settled before `init`, and in the end nearly all said that they had not. That was not traced. | 180 | 960,000 |
| 346 to 377 | Within 15 s of `init` all were settled and steady. They idled on 11 ms a second each. | 106 | 360,000 |
| 377 to 659 | 1,000 phones joined each second. Up to a tenth of the boxes were labelling at a time. | 270 to 325 | 1.1 to 1.4 million |
| 664 | Some processes, of phones as well as boxes, fell up to 0.9 s behind, and 188 boxes missed hubs. Why is not known. | 279 | 1.2 million |
| 684 | Every box missed hubs or labelled. | 439 | 2.1 million |
| 790 | The machines were full, and joins had fallen to under 200 a second. It was given up, about a minute later than step 4's rule allows. | 510 | Over 4 million |

So a disturbance of a few seconds set off work that kept itself up, while the machines had started with about a third of their time to spare. That is [bug 902](bugs/902-collapsed-network-stays-down.md).
One profile of 8 s, of the busiest machine, is flat: sending heartbeats 10%, taking them in 8%, packets with no session 9%, deposits given 6%, receipts 6%, and naming sides 5%.
The log does not say which messages made up the further 3 million packets a second. **Counting them by kind is the first thing to add.**

It was not traced on one machine, and whether the boxes recover once the joins stop was not seen. Nothing of the play was reached: the questions, the faults and the loss of power.
The second question, of the brief's whole city, was to follow only a pass, and was not played.
