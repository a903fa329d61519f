# A second try that visits no node twice

## The problem

Most misses in a blackout were a question's only copy going to a dead hub. A plain retry breaks promise 2, since the silent try may still be on its way.

## The options

`python -m bench.losses --devices 500 --boxes 30 --rate 700 --seconds 18`, at `30c16a7a`, which has both designs. Ping first is `phone/ping_first.py` there.
Each cell is the median of five seeds and the worst, or of three with `--deposit-s 0`.

| | Calm p50; p99, ms | Missed in the worst 5 s, losing 30% | Losing 60% | p99 in the 5 s after losing 30%, ms |
| --- | --- | --- | --- | --- |
| **Second try** | 68; 143 | 0.06%, 0.13% | 2.0%, 5.6% | 275, 307 |
| Ping first | 118; 210 | 0.75%, 0.94% | 2.1%, 6.2% | 251, 278 |
| `--deposit-s 0`, **one try** | 130; 223 | 8.5%, 11.8% | | 370, 370 |
| `--deposit-s 0`, ping first | 198; 336 | 6.4%, 6.4% | | 352, 355 |

Ping first costs every calm question 50 ms, and misses more. A likely cause is that it cannot save a question whose hub dies after the ping.
Where phones are asked live it gains two points for 68 ms, and leaves the p99 near the deadline. So those networks keep one try, though the design had them ping.

## Where it differs from the design

The design let the first try reach only its entry and one reserved keeper, and had the entry tell the phone when that keeper was silent.

- **A ping claims the node.** A tenth of the boxes are always out, so a tenth of the reserved keepers would be dead, and each such question would go back to the phone.
  And the first try's live ask could pass through the second try's entry. Letting a node say yes to only one try mends both. Either try may then go anywhere, and
  the second can ask boxes. It costs two packets and 8 ms for each box that is asked.
- **The pinged node works out whether it is reserved,** since a phone holds no list. So the ping carries the zone. It has no road, time or answer.
- **No word of a silent keeper.** The phone's own timer covers that, about 70 ms later, and no entry has to take one question twice.
- **A hub with another list refuses,** so for the seconds in which a new list spreads there may be no second try.
- **The same claims let a phone ask two sides at once.** Live phones are then pinged too.

## What failed

- **Asking every phone with no ping.** In schedule 20172 a retired box was the second try's entry and, a moment later, the first try's live phone. Now only a
  device whose certificate can never make it a hub is asked unannounced.
- **Labelling whenever the first entry had long been absent.** That labelled each woken phone whose entry had died. It is now labelled only if the phone has also
  just heard that entry, which shows that it is cut off and not dead. An entry that hears the phone, but is heard by nobody, is still taken for dead.
- **Resending between boxes after 30 ms.** A half-busy box's queue is longer than that, so each message went three times. They now wait 110 ms.
- **A budget at the phone alone.** A ping to a spare needs a resumption, which costs a box as much as ten questions. Many phones that ask seldom each have
  a full budget, and they held a slowed city at 50% good. Boxes now ration those calls too.

## A crowd that wakes

On 1,000 real processes, `stadium` lost up to 3% of its questions, all in the first seconds, in which 980 resting phones begin to ask at once. Slow first replies seem to have drawn pings, and each ping a resumption.
A phone now waits 190 ms for an entry that it has heard since the question, and 240 ms for one that has just taken its call. After a first packet it waits twice as long before it pings its last four spares.

| 80 simulated phones wake before 8 slowed boxes | Pings in the first second | Resumptions |
| --- | ---: | ---: |
| Before | 903 | 347 |
| The wait for an entry that is heard | 644 | 361 |
| All three | 252 | 252 |

A dead keeper now costs a busy phone 100 ms more. One run with 150 devices, 30 boxes and 1,200 questions a second then missed 0.58% in the worst 5 s of losing 30%, with a p99 of 330 ms.
That world was not played before the change, and the five seeds above were not played after it.

## When boxes die at a peak

Losing 60% of 20 busy boxes cost 16% of the next second's questions, and almost none after that. Each miss was traced in the simulator, with processors.
In nine of ten the entry was dead, and the second try had begun in time. But each of the dead boxes' phones called two spares, then four, then four more. A call costs a box as much as ten questions,
so the boxes that were left fell 25 to 50 ms behind at each hop, and the second tries ran out of time there.

The figures are the good share of the worst 5 s, as the mean of two draws of the dead boxes, with 300 phones. *Slow* boxes have 12% of a core and 1,500 questions a second in all. *Quick* ones have 30% and 3,000.
The first five rows are from before links were made on demand and heartbeats were cut, and the others from after.

| | Slow | Quick |
| --- | ---: | ---: |
| Before | 96.6 | 99.5 |
| Alone: an entry counts against a keeper the time for which it has owed any reply | 97.1 | |
| Alone: a phone's patience runs from when its entry first owed any reply | 97.5 | |
| Alone: a phone knocks on its spares, and calls one that has answered | 97.8 | |
| All three | 98.6 | |
| The first two, and a phone calls twice as many spares at each step, as before | 98.1 | 99.7 |
| The first two, and three more at each step | 98.4 | 99.7 |
| **The first two, and two more at each step** | **99.0** | **99.6** |
| The first two, with knocks on four spares | 98.8 | 99.6 |

A spare that has just answered is pinged alone. `bench.compare --simulate`, which has no processors, gave `boxes-lost` at 10,000 a second a worst 5 s of 99.5%, against 99.4% before, and a p99 of 239 ms against 282 (seed 9101, 16 s). So the misses on real processes are probably those of busy processors. **It has not been run on real processes.**

- **Knocks were built first, and lost.** They wait in the same slow queue as calls, so their answers came too late to choose by. With quick boxes they gained nothing.
- Calling a spare as soon as it answered a knock, preferring the keeper that was heard last, and pinging two or three keepers at once each changed the share by under 0.2 points.
- Sleeping phones gain little. Among 40 boxes, losing 60% still left 95 to 97%. Many of those misses are zones with no keeper left, or phones that had just opened their link and so waited 240 ms.

## What is missed

- The p99 while 30% are lost is over the aim of 250 ms. In the run that was traced, nearly all waits over 270 ms came in the first second. A second try that meets a dead
  expert, or waits for a dead box's opinion, pays twice.
- With busy boxes the worst 5 s is 97%, simulated and on real sockets. Most misses are `busy` from one or two entries that have taken on the dead boxes' phones. A phone
  does not try again after `busy`, since in a surge that would add load, and advice moves it only slowly.
