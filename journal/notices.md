# Closed and slow roads

## The problem

A closed road was answered with its usual time, vouched for. Nobody passes, so neither a model nor `now` can learn of it, and only the operator knows.
Their word must have a receipt, outlive the box that took it, end by itself under wrong clocks, and stay cleared when an old disk returns.
Deposits already need all of that, so the question was how much of their machinery a notice could use.

## Where it lives

Only the last of these was built. The others were ruled out by reasoning.

| Way | Verdict |
| --- | --- |
| In an edition, like a holiday | It needs the authority's key, which is offline. "At any box" rules it out. |
| One set at every box, spread as revocations are | Listing is free, and an entry could add it even to a timeout. But every box stores and compares the whole city's notices. Revocations only grow and have no receipt, so clearing, receipts and dating a disk would all be new. |
| As the box's word, like `now` | It ends with its box. |
| In the box's own record | It ends with the box's lease or key, and another box cannot clear it. |
| A record for each command and zone | No box has to outbid another. But a reply must merge all of a zone's, and only clocks say which came last. |
| **A record for each road** | Keepers already store, merge, hand over, date and end a record, and give its receipt. |

The record's `node` is `notice 8812`. No device's name has a space, and an entry takes a phone's records only under its alias, so that guard was there already.
It has no figures, so all that concerns leases, origins and lost zones treats it as a withdrawal. Four things were new:

- **Any box writes it.** Its number is the hubs' clock, and then the box's seat. A box that is outbid numbers it again, so a command that begins after another's receipt wins even if its clock is behind.
  It tries for 20 s only. One that went on through a cut would, on healing, undo whatever had been given since.
- **It has no seal.** A wiped box is enrolled again, and revoking its old key would have removed its notices. Worse, it would have removed its clearings.
- **Every such record is kept for 30 days,** first as the notice and then as a withdrawal. A clearing that lasted only as long as what it replaced would have to know that, and its keepers may not.
- **A giver knew one record for each sender and zone.** A box now has several there, so each notice is a sender of its own.

## Where it joins a reply

At the keeper, before the reply is cached. Filing or ending any record already ends the table's cached replies, and the notice's bytes never change, since it carries the operator's `until` and no time left.
So a cached reply costs what it did, and one that is made anew costs a test of an empty dictionary. Every reply and record is one byte longer.
`now` joins after the cache instead, and takes its whole zone off the quick path for routes.

The keeper does not ask whether the question's hour is before `until`. A trip compares each leg's own time with it, by the city's clock, so the asker's clock plays no part either.

## Apps and phones that know nothing of it

| Way | Verdict |
| --- | --- |
| Only a new field | They go on showing a vouched usual time, which is the wrong answer that this began with. |
| Refuse a closed road | A trip fills a refused leg from the map, and is as wrong. |
| Scale the answer | It would bear a device's tags, and not be that device's answer. |
| Raise the level | Every old phone loses every answer. |
| **A new field, and a label** | 0.8.0 passes a new reason on as it came, and tries nothing again for it. |

The price is a needless label on a question about a time after the notice's end. A real phone of 0.8.0 showed `degraded (notice)`, and a trip with none of its time vouched for.

## What was measured

Among eight real boxes on two cores, 40 notices had their receipts after a median 0.15 s, and at most 0.20 s. One for 100 roads took 0.18 s. All 360 questions that were asked straight after a receipt had the notice.

`play` in `tests/deposits/test_notices.py` gives and clears notices while a quarter of the boxes are cut off, paused, killed, wiped or restored, with a third of the clocks wrong by hours. It then asks as they come back.
In 42 fresh runs on 4 to 48 boxes, 437 of 100,622 replies that were no timeout or the like did not have the road's present notice, and in the worst run 1.9%. Each of those bore another label. That was before entries repeated replies.

The first test on real processes cut all power, and wiped a box, within a second of `init`. It failed in 9 runs of 14, and in each that was looked at no more than two boxes had yet had whole tables.
Such a network serves no deposit either, so the test now waits for the founding to end.

## Left out

- A start time, and several notices for one road. Both would need a list in the record, and so a merge and not just a higher number.
- Following a road that an edition splits. The pieces may be in other zones, and no box owns the notice.
- GTFS-Realtime alerts name routes and stops, which the map does not have.
