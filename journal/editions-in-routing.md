# Routing while the map changes

In 0.6.0 two peers with different maps matched each road inside each query and offer, by its place,
its length and a sample of landmarks. Hubs voted on the calendar. That left bugs which no rule could
mend, since two maps do not say which road became which ([190](bugs/190-moved-road-hidden-in-rollout.md),
[397](bugs/397-relays-with-several-other-maps.md), [435](bugs/435-an-alias-that-the-phone-does-not-list.md),
[586](bugs/586-the-checker-stops-at-a-road-of-another-map.md)). A map with a new zone also moved every
zone on the ring, so the whole city was labelled for five minutes.

The matching now happens once, when a map is built after another. The wire has the permanent ids,
and [the router](../docs/architecture.md#editions) takes a new map as it runs.

## What is labelled

A hub drops an offer for a road that it lacks, so a keeper cannot vouch for that road while any hub
may have done so.

| Option | Verdict |
| --- | --- |
| Label everything while hubs differ, as before | Rejected on paper: a weekly edition would label a city for as long as its slowest box takes. |
| Label the zones with a new road | Rejected on paper: it needs the same doubt, and spreads it over roads that did not change. |
| Label only the new roads, until 296 s after the last hub has them | Built. |

`python -m bench.rollout map --together 30` gives 20 boxes a map with 2% more roads within 30 s, under
40 questions a second from 200 phones that keep the old one. One simulated run of each:

| | Good | Worst 5 s | Labelled | Missing labels |
| --- | ---: | ---: | ---: | ---: |
| 0.6.0 | 99.20% | 86.8% | 88.5%, and over half for 325 s | 0 |
| Now | 100.00% | 100.0% | 0.0% | 0 |

Nobody asks about the new roads there. `tests/sim/test_other_maps.py` has their labels.

## Maps that were not built after each other

Their ids may mean different roads, so nothing crosses between such peers. The register alone does not
show this: two maps that were each built after a third share it, and may give one new id to two roads.
So a greeting carries 16 bits of each recent revision's digest.

## What failed

- A keeper handed a question to a fellow that was nearer the expert but lacked the road, and the answer was lost.
- A foreign phone has no offers that count, so it went to rest before it could fetch the boxes' map. It now stays linked.
- An opinion that was dated by an old calendar stood for good, since no agent tells of a change that
  moves no offer. Such an opinion now expires like one that nobody watches.

## What it costs a calm city

`bench.targets rush-hour --seed 7411`, on 1,000 processes and 32 cores that ran nothing else, in turn with 0.6.0. The first pair and
the last run of `db92ea77` waited much for the host's processors. Editions, format 5 and the new pool were not timed apart.

| | `8358577` | `db92ea77` |
| --- | --- | --- |
| Good, % | 99.514, 99.985, 99.997 | 99.827, 99.999, 99.996 |
| p99, ms | 197, 175, 171 | 184, 170, 173 |
| Cores | 18.3, 17.1, 16.8 | 18.4, 17.4, 19.2 |
