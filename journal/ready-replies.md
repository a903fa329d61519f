# Ready replies

[One cache of replies](repeats.md) has since taken their place.

**The problem.** A keeper gathered, ranked and labelled the same answers again for every question.
A hub was over ten times slower than the same packets in C, and its profile was flat.

## The design

The full path notes what a reply rests on as it goes, and the reply is kept in its zone's table.
`routing/hub/answer/cache.py` has the table of what ends it.

- **The reply is taken from the full path,** so no second piece of code decides what to answer.
  Refusals with a nearby answer, labelled replies and repeats of live experts are kept too.
- **A rise in the zone's generation deletes its replies.** Comparing generations at each hit would
  leave withdrawn figures in memory until somebody asked.
- **The label is judged for each question,** since it depends on the question's relays and witnesses.
- **A hit goes out as any reply does.** It is admitted, counted as a visit and as load, remembered for
  resends, and given the road's present time.
- **The simulator consults for every hit too,** and stops if the reply or its pooled answers differ.
  That holds in every story and schedule, for single questions and for legs. `test_ready_replies.py` spoils one to show it.

## Figures

One core of an idle 32-core AMD EPYC virtual machine, compiled, over loopback. Three runs each. There
are 50,000 contexts, the nth with 1/n of the first's questions, and every answer is checked.

| Server | Right answers a second | Processor time for each |
| --- | --- | --- |
| The same packets in C, flat out | 179,000 to 186,000 | 5.4 to 5.6 µs |
| Valkey `GET`, flat out, unencrypted | 78,000 to 89,000 | 11 to 13 µs |
| NATS request and reply, flat out, unencrypted | 36,000 to 40,000 | 25 to 28 µs |
| A hub with ready replies, asked 20,000 | at least 99.8% of them | 37 to 42 µs |
| The same, asked 30,000 | 24,700 to 27,500 | 29 to 32 µs a question |
| 0.6.0, asked 10,000 | 63 to 100% of them | 95 to 108 µs a question |

The first three are from `python -m bench.hub --flat-out --seconds 3`, and the rest from
`python -m bench.hub --seconds 2 --lease-ms 1000 --rates 10000 15000 20000 30000 --beside CHECKOUT`.

So a hub is at about 15% of the roofline, where the aim is 62%. The gain over 0.6.0 is that of deposits
and ready replies together. The commit before ready replies was not timed on this machine.

## What failed, and what is not known

- `--flat-out` at first drew only 5,000 answers a second. It counted packets, but a hub packs several replies into one, so its window leaked away.
  In one run all were lost, since a phone's check-in made its sealed questions look like replays. Both are mended.
- A few of its questions had no right answer. They are not wrong answers: the hub's short buffer shrinks below the window, and the kernel drops them.
  [A later run](fair-rivals.md#one-hub) lost 194, and `questions_shed` was 194. Of its replies, 99% were ready.

## Not yet tried

- Send `Made.body`. A hit is still copied and encoded, and still makes a `Passed` and a `Visit`.
- Bound the memory of visits. It lasts 15 to 30 s, which is millions of objects at the aim's rate.
- End only the replies of the rows that changed. One deposit now ends those of its whole zone.
- Keep each zone's order of keepers. An entry ranks them anew for every question that it forwards.
- A native front.
