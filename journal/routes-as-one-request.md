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

A packet's legs share its fate, so one seed says little. With the last row's link and five routes 0.4 s apart, routes got 91.8%.
A story first asked for 99% there. A packet held both ways misses the deadline, so it now asks that under loss alone.

## What it does not mend

On real nodes (8 boxes, 11 phones, city links, a shared machine), six routes each of 20, 50 and 150 legs had every leg answered, in
60 to 170 ms. Of six routes of 500 legs with the default 350 ms, two were refused with 503 and the rest got about 70% of their legs.
With 1,500 ms all were answered, in 480 to 690 ms.

That was not profiled. The suspects are the phone's interpreted arithmetic and dates for each context, and the time that it holds back
for the sums. The processor time that batching or ready replies save was not measured.
