# 902. A large network that has collapsed does not recover under load

**Status:** open

**Found by:** [the runs of 10,000 boxes](../second-city.md)

**How it showed.** With a twentieth of a core each, 10,000 boxes gave no answers from their collapse until the run was stopped. They also collapsed once from 1,200 joins a second.

**Cause.** Not traced. It may have been one of three that are mended since: floods of news (901), repeats of first deposits (904), and batches that stayed on detours (903).

**What failed.** The simulator did not show it. Boxes that were about half busy were slowed six times or more for 25 s, and then given their speed back. Each row is one run.

| Boxes | Phones | Afterwards |
| ---: | --- | --- |
| 144 | 1,440, asking and joining | Each had lost 129 of the others. They answered 57% in the first 12 s, 92% in the next, and then 96%. |
| 144 | 4,320, likewise | They answered 94% in the first 12 s. |
| 256 | None | Each had lost 247. All were found, and all tables whole, within 10 s. |
| 1,024 | None | Each had lost 1,021. All were found within 10 s. |

Two suspects grow with the network, and may still matter at 10,000. While they searched for each other, each of 256 boxes sent up to 162 packets a second, and each of 1,024 sent 301.
And each of those closed 156 direct links, which it must dial again.

One simulated box that had lost all the others sent 355 packets a second with a list of 1,024, and 3,300 with one of 10,000.
At a twentieth of a core, with lists of 4,000 and 10,000, those pings took 52% and 42% of its processor, before it had answered anyone's.
A box now [searches only its own 512 seats](../few-heartbeats.md), and sends under 170 packets a second with 60% of 10,000 dead.

**A collapse shows on one machine.** 2,000 packed boxes on 15 cores never formed, since late word made hundreds of hubs come and go at each tick, and `Hearing._meet` took 40% of the time.
That is mended, and they form in about 75 s. But when 300 return at once they are swamped again, and stay so while faults go on. They have under 8 ms of processor a second each.
[The journal](../what-grows.md#2000-boxes-again) has the runs and commands.

On 32 cores the same 2,000 keep every promise.

**It still shows at 10,000.** [On 100 machines](../large-run.md#the-second-try), a disturbance while 1,000 phones a second were joining left every box labelling or missing hubs within 20 s. Packets rose nearly fourfold, and were still rising two minutes later. That is not traced.

**Test.** `tests/scale/test_bounded_pings.py` covers the pings, and `tests/scale/test_stays.py` the comings and goings. No test plays a size that shows the collapse.
`tests/routing/test_spreading.py::test_half_busy_boxes_recover_under_load_from_having_lost_each_other` guards the recovery of 40.

## Traced, and partly mended

An independent tester showed it on 12 cores, with `collapse/collapse`: 420 packed boxes, spread over 10,000 seats, of which two fifths are stopped for 4 s while phones join.
A deposit that waits is polled, sent again, rescanned and marked in every heartbeat, which leaves no time to serve it. With all of that made cheap, that network was back in 17 s.

[The marks and the scans are mended](../bounded-marks.md). The polls, the detours round busy boxes and the refused handshakes between boxes are not.
The history has a trial of those three, "Try making waiting cheap". In it answers pay for repeats while a hub is behind, a letter that is no news takes no detour round a hub that has just answered, and a box's handshake is turned away six times later than a phone's.

It was run three times beside its parent, alternately, on an idle machine of 32 cores, with two copies of the script at once. That machine was slower than the tester's: the boxes were 28 to 32% busy when idle.
Both builds were 97 to 99% busy from the joins alone, so the script stopped before its disturbance, and gave no verdict. In the last 15 s of the six runs each:

| | Joins a second in the last 5 s, of 42 | Questions answered, of about 355 |
| --- | --- | --- |
| Without the trial | 1 to 2 | 148 to 225 |
| With it | 1 to 10 | 159 to 251 |

So neither keeps its rate of service when it is offered more than it can do. The trial has not been run with the checker or the schedules, and is not shipped. On such a machine, try `--boxes 300`.
An earlier pair of runs showed nothing, since its build had a link that crashed when compiled.

`tests/known/test_upkeep_limits.py` counts the polls, and is expected to fail.
