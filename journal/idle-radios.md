# Wait for an idle radio, and fall back on the expert's earlier answer

## The problem

A phone whose radio is idle hears an ask only at its next paging turn, up to 1.4 s later. 0.4.0 gave
up after 0.25 s whatever the deadline, took the expert for lost, and threw its answer away when it came.
No deadline of 400 ms can outwait the paging, and keeping radios awake would drain batteries.

## What was built

- An ask of a quiet link is sent twice, and its silence counts only after 1.5 s. A home tells the keeper
  when its link to the expert is quiet. The runners-up are asked at once.
- An answer that comes after its ask was given up is held like any other.
- While it waits, the keeper sends an *interim* reply, and repeats it for each resend of the query. That
  is the expert's earlier answer if its agent would have reported a change, and otherwise the best fresh one.
- Only the asker gives an interim reply to an app, at its deadline. So no hub can repeat a `stale` answer.
- A hub does this only for a long deadline, until it sees a quiet link first answer after 0.3 to 1.5 s.

## What each part gains

Simulated with mobile links, one run each, of `rush-hour --devices 2016 --fog 16 --segments 50 --rate 20
--seconds 400 --seed 9104`. That has the city's 40 phones to a segment and its rate for each phone. Of
8,000 questions about 200 are not good, so good shares that differ by under 0.25 points are noise.

| Variant | Good | Near the best, with stale | Radio wakings |
| --- | ---: | ---: | ---: |
| 0.4.0, with these links added to its simulator | 97.07% | 97.07% | 16,335 |
| No allowance for idle radios | 97.11% | 97.11% | 15,236 |
| Waiting, and runners-up at once, but no stale answers | 97.70% | 97.70% | 14,370 |
| Waiting and stale answers, but runners-up only after a resend | 96.86% | 99.38% | 14,417 |
| **All three** | 97.65% | 99.41% | 14,412 |
| All three, but with a stale answer in hand no poorer expert is asked | 97.45% | 99.38% | 14,390 |
| The same, with an idle expert's second ask sent by another home | 97.59% | 99.47% | 14,387 |

The row above the bold one also spares the poorer experts. The last two were dropped: each adds a
rule and gains nothing that shows, and on `pockets` the last gave 98.91% against 98.92%.

Radios wake less, probably because an expert that is not taken for lost reopens no cut-off.

## Why a hub first waits to see a radio paged

A quiet phone that does not answer is idle or dead, and where no radio sleeps it is dead. Its stale answer
then displaces the runner-up's, which is the best that is left. With city links:

| A quiet phone is taken to be idle | `pockets`: good | The world above: good | Its packets |
| --- | ---: | ---: | ---: |
| Always | 98.57% | 99.97% | 710,237 |
| **Once the hub has seen one paged** | 98.93% | 100.00% | 705,645 |

A phone that thaws or moves at just that moment can pass for a paged one. On `pockets` with city links,
0.05% of answers are stale for that reason.

Before and after the whole change, with city links and 1,000 devices:

| World | Good | p50 / p99, ms | Packets |
| --- | --- | --- | --- |
| `rush-hour`, 2,000 questions a second for 30 s | 99.97%, 99.97% | 101 / 225, 101 / 224 | 557,562, 557,285 |
| `storm`, 100 a second for 150 s | 99.87%, 99.91% | 124 / 250, 123 / 249 | 808,351, 807,350 |

A later build gave 99.85% in that storm. The three runs had 18, 12 and 21 misses.

## A frozen expert

`pockets` on mobile links was 99.13% near the best, against 99.56% on 0.4.0. The cause was not the radios. A
phone that has just frozen is still taken to be present, so the keeper waited for it to the deadline, with the
runner-up's answer in hand. It kept back enough time for its own link to the next hub, but not for the phone's,
so the reply came too late and the app got a refusal. 0.4.0 gave up on an expert after 0.25 s.

The answer in hand now goes ahead as an interim reply once the expert has missed two asks. On seed 9104:

| | Good | Near the best | Timeouts with no answer |
| --- | ---: | ---: | ---: |
| Before | 99.00% | 99.12% | 56 |
| After | 99.26% | 99.46% | 25 |

About a quarter of the misses come in the first 16 s, after nine phones in ten have left at once. On seed 9102 the final code is
99.49% near the best, still just under 0.4.0.

A *slow* expert did like harm. The runner-up was asked at the first resend, which follows the link's round
trip, and so came too late. It is now asked at once if that resend would leave under 0.12 s. Beside an expert
with 0.2 s of delay each way, among phones that relay, refusals fell from 6.1 to 0.4% over eight seeds.
Simulated `no-fog` with 400 devices went from 99.76 to 99.81% good, for 4% more bytes.

## Considered, and not built

- **The keeper holds the stale answer until its own deadline.** It would have to cross the slowest link in
  the last 10 ms. An asker whose own radio was idle also leaves the keeper with a deadline 100 ms too late.
- **Asking experts whenever a keep-alive has woken their radios,** so that an earlier answer is always in
  hand. Under 1% of questions are left to gain, and an idle expert has only 1 MB a day to spend.

## Wrong guesses

- *That in the city most asks would meet an idle radio.* A rider who asks every 100 s keeps the radio awake
  for half of the time, and a busy road has several near-equal experts. Before the change, 96% were good.
- *That a late answer should clear its expert of failing.* An expert that is always too slow was then
  probably waited for again and again, so a late answer is only held.
- *That a stale answer with no visit at its expert shows that nobody asked.* A phone that has moved loses
  the ask too, so the checker warns only when most of a run's stale answers are like that.

## Found on the way

- An outvoted figure led the reply when its rival could not be asked in time. That is now a timeout, or
  the rival's stale answer. Opinions in hand also take the place of those that have yet to come.
- A hub that took a query over from the keeper had none of its opinions, and could vouch for an outvoted
  figure. The keeper now refers no query for an answer that it knows to be disputed.
- A keeper's asks went on spending hops after its referral had handed them back. That is the likely cause
  of one query in 8,000 that made 9 hops, which has not been seen since.

## The last figures, before deposits

An idle radio cannot be reached within 400 ms, so the aim on mobile links is a
`near_best_share` of 97%. Simulated, one run each, with no promise broken:

| World | Near the best | Good | Stale, of answers | Their age: p50, p99 | Radio wakings |
| --- | ---: | ---: | ---: | --- | ---: |
| `rush-hour`, as dense as the city | 99.06% | 96.92% | 2.2% | 27 s, 161 s | 45,451 |
| The same on 0.4.0 | 96.91% | 96.91% | 0 | | 49,697 |
| `pockets` | 99.49% | 99.13% | 0.4% | 33 s, 72 s | not counted |
| The same on 0.4.0 | 99.56% | 99.56% | 0 | | 2,865 |

```sh
hivewise lab generate rush-hour world --devices 8016 --fog 16 --segments 200 --rate 80 --seconds 300 --seed 9101
hivewise lab simulate world --out run --links mobile && hivewise lab check run
```

That world has 40 phones to a segment and 500 to a box, and each asks every 100 s. A third of the phones
are behind a NAT. With all of them behind one, 99.06% are near the best. `pockets` has its defaults and
`--seed 9102`. For 0.4.0 these links were added to its simulator, in which work takes no time. Wakings are
counted in the simulator's radios. The journal has what each rule gains.
