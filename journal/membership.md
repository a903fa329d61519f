# Hubs' membership under the rule for receipts

## An early `init`

A table is whole from the start only if its keeper had a quorum when `init` was called. An operator will often call it on the first box,
before the others are up. One box of three was a quorum under the old rule, but is not under the new. So such a network would have labelled for three days.

| Option | Verdict |
| --- | --- |
| Refuse `init` until there is a quorum | Not built. It breaks scripts that work on 0.6.0. |
| Move the birth along until two thirds are linked | Not built. With half of the listed boxes never installed, every break would be excused for ever. |
| Move it along until this hub has a quorum, and has placed its zones | Chosen. It is the same as calling `init` at that moment. |

The word spreads in heartbeats and survives a restart. Boxes that come later are young, and catch up as after any start.

## Boxes that still run 0.6.0

They cannot link to an upgraded box, so to it they look dead, and a half with a quorum would vouch. But they answer a ping, in their own version.
An upgraded box reads their addresses from what 0.6.0 left on its disk, and also pings its seeds. While one answers so, every hub labels.

Calls that come in with another version do not count, since old phones will make those for months.

The first build crashed when compiled: mypyc drops the item types of a struct's lists if the struct is defined in a compiled module.

## Young and flapping boxes

A hub is *young* for 130 s after it returns, and *flapping* for five minutes after the first of two departures. Both only steer: advice, entries and keepers
pass such a hub over. A hub that was itself away sees every other return, so it ignores what it saw in its first 3 s.

`bad-day`, simulated for 400 s with 100 questions a second. No promise broke.

| Boxes | Seed | Fleet share | Worst 5 s | Labelled | Needless labels |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 50 | 1 | 100% | 100% | 1.8% | 1.5% |
| 50 | 2 | 99.997% | 99.7% | 1.8% | 1.6% |
| 50 | 3 | 99.997% | 99.8% | 2.9% | 3.0% |
| 50 | 4 | 99.995% | 99.6% | 1.7% | 1.7% |
| 50 | 5 | 99.997% | 99.8% | 1.1% | 1.1% |
| 100, on an earlier commit | 1 | 99.78% | 96.4% | 2.3% | 1.9% |

On the first two seeds about half of the labels are `expert_lost`. Boxes are experts too, and are asked live, so a dead one's offers outlast it by four minutes.

Keepers are chosen by the list, so a flapper moves no table while two others are present. Where it is one of the last two, a stand-in comes and goes with it.
Not counting flappers as present would end that, and was not built. Hubs of different ages disagree about who flaps, so an entry would wait for a stand-in that does not know that it is one.

## Advice that nobody asked for

A phone asked for advice only when a home failed. So boxes that came back from an outage got no phones: 0 of 60 in one story.
Now one check-in in 16 is advised anyway. The first version also did so on a hub that had just woken from a pause. It knew no other, and named only itself.
