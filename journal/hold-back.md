# Holding fresh trips back

## The problem

In 0.3.0 a step followed its trip within seconds. A rider who polled 18 legs followed another half a
second behind, and the gaps between steps were the raw leg times. Opaque versions do not help: the
answer itself changes.

## Options

`python -m bench.privacy.holdback` plays 5,000 commutes of 6 to 40 legs. The observer knows which steps are
one rider's, and guesses the end from the first, mean or last of them.

| Rule | Legs timed to 1 s | Trips shown before end + 5 min | Window that holds 95% of ends |
| --- | --- | --- | --- |
| One wait of 5 to 20 minutes, from each leg's own end | 100% | 80% | 14.1 min |
| A separate wait for each zone, from the trip's end | 0.1% | 0% | 6.1 min |
| 5 to 17 minutes for the trip, and up to 3 for each zone | 0.3% | 0% | 11.4 min |
| **5 to 18 minutes for the trip, and up to 2 for each zone** | 0.4% | 0% | 12.3 min |

- A shifted trip keeps its spacing, so every leg must wait from the end of the whole trip.
- Separate waits can be averaged. With a dozen zones, the first and last step pin the end.
- So the trip's share must exceed 10 minutes by itself, which leaves little for the zones. They only keep
  two aliases from moving in the same second. The 0.4% are chance matches.

## The edge of an hour

That table forgets that a context names its hour. A step at 09:06 in a road's ninth hour says that the
trip ended between 09:00 and 09:01. The polling reader ([linking](linking.md)) placed 7% of the trips
that it saw within 10 minutes for certain.

| Rule | Narrowest window for 95% of ends | Trips with one under 10 minutes |
| --- | --- | --- |
| The wait ignores the hour | 1.0 min | 14.3% |
| **The wait is clamped, so that the 13 minutes it points to lie within the hour** | 10.2 min | 0% |

Clamping piles trips up at the edge, where the ends behind a step thin out linearly. 95% of them then
lie in 0.78 of the span, which is why the trip's share went from 12 minutes to 13. The zones' share
fell to pay for it, and linking by steps did not measurably change (14.0% and 13.8%).

We did not build a fixed timetable, in which all trips that end in the same 12 minutes come out
together. It has no edges, but the whole city would publish in the same few minutes.

An observer who knows the route's length can still do better. One who sees where the hour changed along
it is met by a [secret shift](trip-ends.md#the-change-of-hour), and the clamp follows the shifted hour.

## What a trip is

Apps send legs, not trips. A stop of 5 minutes ends a trip, and it cannot be longer, because the first
steps may be due by then. An old leg that is part of a fresh trip waits too. Otherwise an app that
uploads a 40-minute commute on arrival would publish its first half at that very moment. A trip is
cut after 2 hours, or a taxi would never publish; its earlier part can then come out while it drives.

Trips are held before the model, not steps after it. A held step would block every later one of its
context, so an import of old trips could not publish at once.

Waits are keyed hashes, so neither a restart nor sending a trip again draws a second one.

## Clocks and pieces

In 0.4.0 waits ran on the wall clock, since they must outlast a restart. A van's unit that found a time
server, and jumped half an hour, showed its trip within seconds. They now run on the machine's uptime,
which also outlasts the process. After a reboot the new uptime is less than the time that has really
passed, so a wait can only grow. The wall clock says how old a trip is on arrival, by the slowest
setting that it has had in the last 140 minutes. After a step of over a minute, all that is held waits
together, since the app's times may show a stop that never was.

An app that uploaded a 40-minute trip in pieces had its first piece published at once, as it looked
old. No rule is right for both cases: a trip that did end then is due on offer in 2 s.

| Rule | Pieces | A whole trip that ended half an hour ago |
| --- | --- | --- |
| Every recent leg waits from its arrival | Safe | Up to 20 minutes late |
| It waits 1.25 s for the next piece | Safe only if they follow at once | In time |
| **That, and 5 minutes if the rider has always driven on from its last road** | Safe on known routes, which are the only ones that can take a step | In time, unless it stopped short |

An app whose own clock is behind, as after a mistake over summer time, makes a live trip look old. Only the pace tells the two apart:
live legs stay equally old on arrival, and an upload's grow younger. Up to 0.8.0 each held trip kept how old its first leg seemed. That missed whole trips, and
legs too old to be held at all. The store now keeps that age for each source. If it is over 5 minutes, and a later call's seems the same to within a quarter
of the time since, and a minute at most, the clock is taken to be so far behind. A younger leg refutes that, and an older one is only late.
A relay that delays every leg alike is taken for such an app, and so is a nightly import whose last trip ends in the same minute twice. Their latest trips then wait as fresh ones.

## Journeys with no mark

A slow road looks like an end, so a journey goes on until its app says otherwise ([47](bugs/47-jam-and-midnight.md)).

| Choice | Why not the other way |
| --- | --- |
| It is taken as over after 100 minutes, and the usual wait follows. | Treated as `ongoing`, it would wait up to 140 minutes, and the contract allows 120. |
| A stop of 5 minutes still ends it. | `ongoing` legs join across 2 hours, so a rider who went out each hour would publish nothing all day. |
| After legs marked `ongoing`, one with no mark ends it. | That is how the manual of 0.8.0 had apps end a journey, and they need not wait longer. |
| An import marks each trip after which the log goes on, and the last only with `--closed`. | A log does not grow during a jam, so neither its content nor its age shows that it is closed. |
| The lab marks its own legs as over. | With a time-lapse excused in the node, the lab would run a rule that no rider has. Its checker still allows only 20 minutes. |

## What is stored

All that is held is written in every commit, and 0.4.0 kept and went over five fields of each leg.
300,000 held rows took 27.6 s to import, and 100,000 took 4.2 s. With only each leg's key they take 9.8
and 3.0 s (single runs on a busy machine). A table of held legs would be linear, but a third kind of row.

## The lab

A world lasts a minute or two, so with the hold-back nothing observed in it would ever be on offer.
The config's `made_up_trips` turns it off (see below). A world's
times are not the wall's: with `Hooks.time_lapse`, a trip of the world's today ends as it arrives.

## A lab phone that is restarted by hand

The lab turned the defences off through a hook, which `hivewise node --config` lacks. So such a phone shifted its
trips' hours, gave answers that no record held, and the checker called that a leak. Tying the shift to `hide_ends`
would have taken it from a fleet's vans too. So the config says `made_up_trips`, which is refused without `today`.

## The rules of 0.7.0

For the wait, any observations with stops of under 5 minutes between them are one trip, of at most
2 hours. Send each leg as it ends, or the whole trip on arrival, in one call or several. Only the lab's
`made_up_trips` turns the wait off. A phone's `/metrics` has its count of trips only for a caller with the `token`.

- It runs on the machine's uptime, so setting the clock neither shortens nor prolongs it. It outlasts a
  restart of the node, and may start again after a reboot.
- A trip that ended over 20 minutes ago is on offer within 2 s. If it ended in the last 140 minutes,
  and stops on a road from which the rider has always driven on, it waits 5 minutes for the rest.
- An app that sends each leg as it ends should set `ongoing` on all but the last. Nothing of the journey then
  shows until 5 to 20 minutes after that leg. To end it afterwards, send the last leg again, with the same `id`
  and without `ongoing`. With no leg for 2 hours it counts as over.
- Without `ongoing`, a leg that is not yet sent cannot be told from the journey's end. If one road takes longer
  than the wait, the legs before it come out while the rider is still on it.
- An app whose own times are far behind the node's clock makes its trips look old.
