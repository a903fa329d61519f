# A route as one request

## The problem

A route was two or more queries a leg, each with its own call and timer at the phone and at its entry. In 0.6.0 a route of 500 legs
got 29 to 67% of them answered in an idle network, and one rider trying several departures was told `busy`.

## The design

A `Route` carries the first tries of many questions. The entry splits it by keeper, the keepers add ready replies as bytes, and the
entry passes those back unread. A leg that needs anything more becomes a single question at that node. So second tries, labels, copies
and live experts are written once.

Two other designs were considered and not built. Batching whole questions in the transport keeps a call and a timer for each leg.
A question that carries its zone's other legs would make them all wait for one slow expert.

## What it gains

In the simulator, with 8 boxes on city links, one seed, and ten routes a second apart. Cells are questions answered in time.

| The asker's link | Questions | One by one | As a route |
| --- | ---: | ---: | ---: |
| City | 10 x 1,000 | 99.6% | 100% |
| 5% more loss | 10 x 160 | 98.3% | 100% |
| The same, with 30% repeated and 30% held up to 200 ms | 10 x 160 | 92.4% | 99.5% |

## Lost packets

A packet's legs share its fate, so one seed says little. With the last row's link and five routes 0.4 s apart, one seed got 91.8%,
and its story was loosened on the guess that a packet held both ways must miss the deadline. A trace showed otherwise. One straggling
acknowledgement had stretched the link's resend time to 250 ms, so a lost packet of 68 legs was sent again too late. The story asks for 99% again.

| Over 30 seeds of 800 questions | Answered | The worst seed | Times that a leg is sent |
| --- | ---: | ---: | ---: |
| Resent as a single question is | 99.22% | 91.8% | 1.68 |
| Resent by the usual round trip alone | 99.44% | 89.5% | 1.74 |
| And in two packets, if the entry has been heard since | all but one | 99.9% | 1.64, not counting those copies |

This applies to packets of five legs or more. It does not help on a link with 80 ms more delay each way, where hardly one resend fits:
five seeds got 98.2% before and 97.6% after, and each leg was sent 2.2 times in place of 1.9.

## Long routes

On real nodes (8 boxes, 11 phones, city links, a shared machine), routes of 500 legs got 34% of their legs by the default deadline.
The phone's processor was the suspect, but it ran for only 135 of the 500 ms that such a route needed.

- **The first round left a hole.** It asked for the hours that 1 and 2.5 times the free-flow time would reach. Far along a route those
  are hours apart, and the real trip fell between them. Later rounds guessed free flow for the missing legs, and missed again.
  The slow guess is now at most two hours behind, which leaves no hole, and a later round also tries the trip's pace so far.
  That pace alone cost `arrive_by` a further round in a jam, so both are asked.
- **The arithmetic was interpreted, and made a date for each leg.** It is compiled, and makes dates once a half hour. Over 1,500 random
  trips, with stops, gaps, modes and changes of the clock, it gave exactly the old results in a fifth of the time.

Together they took the route to about 200 ms, 65 of them the phone's, and 2,997 of 3,000 legs were answered. They were not timed apart
on real nodes. The aim for the phone is 15 ms. What is left is about 2,000 questions at 20 to 25 µs each, with a flat profile of
allocation and look-ups: each becomes a routing reply, an outcome and an app's reply.

## Fault schedules

`python -m bench.schedules 0 400 --routes --most-boxes 40` played 341, and none failed. With `--sleep --most-boxes 15`, 2 of the 117 from
seed 1000 failed. 1004 (`poor_stable_period`) fails without routes too. 1035 has three late receipts of a box's own answers, and was not traced.
With `--deposit-s 0`, 1 of the 77 from seed 2000 failed: 2034, with two `unexplained_ask`s. The one traced was a single question, which came
2 ms after its keeper had asked that expert unprompted. The checker cannot tell that from a fault.

Ordinary schedules hold routes too, of up to three legs, where one device asks twice in an instant.
