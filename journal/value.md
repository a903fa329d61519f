# One value for every next hop

## The problem

A hub ranked keepers by a sum of costs, a phone took the first fit home, and a third rule drew among volunteers. None had a confidence in it.
A depositing phone had one link, so three questions in five were relayed. From 20 to 39 boxes a hub keeps 13 runs of zones and its view names one, so further homes helped little.

All figures are simulated, on city links. Seed 5521 was used for tuning. [The manual](../docs/learning.md) has the rule and the fresh seeds.

## How a phone learns who keeps what

| Option | Outcome |
| --- | --- |
| Give it the list, and let it work out the keepers | Not built. A roster has 100 of 10,000 boxes, and old phones would fix the ring's arithmetic for good. |
| Replies alone | Not built. An entry names one keeper of eight, and no address. |
| The home names boxes for the zones that were relayed, and each box sends its own bounds | Chosen. The home also knows which boxes are young or loaded. |

A shortcut is set aside like a spare. As a home it would be checked in with, and would get the phone's deposits whenever the entry was full.
It is dropped at its first label, since a lesson fades in seconds and a young box labels for minutes.

| 400 devices, 20 boxes, one run each, before entries repeated replies | Before | After |
| --- | ---: | ---: |
| Rush hour, hops | 1.63 | 1.28 |
| Seven boxes restart, labelled | 0.59% | 0.58% |
| 12 busy boxes die, good | 99.2% | 99.6% |
| One hot road among 60 boxes, good | 93.4% | 96.4% |
| No fog, good | 98.3% | 98.5% |
| Every phone asked live, good | 100% | **99.9%** |
| Weak hubs, good | 85.3% | **83.9%**, and 85.5% with repeats and advice by room |
| Boxes at 3.5% of a core, good and labelled | 93.1%, 78% | 93.0%, 78% |

## Which home

A static model: 6,692 phones of a 10,000-device rush hour, 200 boxes, eight keepers a zone, and no handing over. It gives 11.7 for the old rule, where whole runs gave 11.

| The home is | Shared with the most similar phone, over a random one | Busiest box, over the mean |
| --- | ---: | ---: |
| Any keeper of its best zone | 11.7 | 2.3 |
| One keeper of that zone, the same for all | 34 | 4.2 |
| One keeper of its zone with the least hash | 38 | 7.7 |
| A box that keeps most of its zones | 37 | 2.6 |
| Drawn with odds of the zones kept, to the power 4 | 17 | 2.3 |
| To the power 6 | 19 | 2.5 |
| **To the power 10, times capacity** | 28 | 2.4 |

Taking the most outright would leave capacity only the ties. The check-in names the same zones as before, so a hub learns nothing more of a rider.
An onlooker's box now keeps much of a rider's commute, and not one zone of it. What that shows was not measured.

## Wrong guesses

- That a far box whose load is unknown is idle. Full boxes then handed their phones to keepers as full. It now counts as the neighbours' median. With its adviser's own load, a strained seed would fill its neighbours.
- That a live phone's further homes could follow its best zones, after a first that was chosen by likeness. They kept the same zones again.
- That the crowd on the seeds had one cause. It had [three](bugs/2482-phones-stay-with-the-seeds.md).

## Left as it is

A hub dials its reserved keeper once eight questions have needed a ping for want of that link. That was not measured alone.
Routes use shortcuts only by their first leg, and earn none.

## Each term taken out

`python -m bench.ablations busy-hubs --seeds 9101` simulates 400 devices, of which 20 are boxes. Twelve busy boxes die. Each row is one run, so a few tenths of a point may be chance.

| Taken out | Good share | Worst 5 s | So it gains |
| --- | ---: | ---: | --- |
| Nothing | 98.5% | 96.3% | |
| Silence | 93.8% | 85.0% | 4.7 points |
| Load | 98.2% | 95.7% | 0.3 points, which may be chance |
| Loss | 98.3% | 96.0% | Nothing measurable |
| Confidence | 98.4% | 96.2% | Nothing measurable. A zone's keepers hold the same answers. |
| Round trips | 98.5% | 96.3% | Nothing. No box is slow in this world. |
