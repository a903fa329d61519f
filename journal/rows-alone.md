# Offers and erases from the rows alone

## The problem

What a stored trip meant depended on how it had arrived: under which map, in which batch, and before or after a kill. Tests of the store and of
rides found a dozen bugs of that kind (626 to 629, 645, 648, 662 and 710 among them). The store's own seeded test had missed them. Its apps always
had the network's map, its roads were straight, and its legs never made a journey.

`tests/store/winding.py` plays editions that are built as `map build` builds them, on a winding road, with apps that may have their own ids and origin.
After each step it compares every context's times with a fresh store's, and each erase with a filter over a list. On 0.7.0, 14 of its 15 seeds fail.

## Areas

The store had two frames, and chose one by whether coordinates were exactly equal. Now an area is carried onto the network's map by a fit over up to 64 roads.
Hiding adds the fit's error. An erase subtracts it, and asks the apps' own map about the roads in between.

These are 200 circles of 100 m on Andorra's car roads of 2013, with a trip on each road:

| An erase goes by | Circles that take a road over 500 m away | The farthest | The same, after the edition of 2020 |
| --- | ---: | ---: | --- |
| Midpoint and length (0.7.0) | 148 | 3,655 m | 155, and 3,655 m |
| Lines, and all that was joined into a crossed road | 0 | 100 m | 10, and 1,283 m |
| Lines, sparing parts whose own line is 25 m clear (chosen) | 0 | 100 m | 0, and 124 m |

None missed a road within 70 m. The last leaves a joined road on offer from its far parts' trips. A private area still hides it.

## Joined roads

A vehicle's legs on the parts of a joined road make one trip, and may come in any number of calls.

- **Learn the road again at each leg.** Rejected on paper: a busy box would start again before it had finished.
- **Teach the difference that the leg makes among the rows round it.** Chosen. But the first leg of a third journey then makes a step at one part's pace,
  and its second leg would move the answer by one trip.
- **So let a trip wait if it turned into a part on which the store has rows.** That depends on rows of other journeys, and 16 seeds of 60 then differed from a fresh store.
- **Let it wait if its journey is named, and it turned into any further part.** 0 of 60, and the manual asks both of an app that sends a leg at a time.
  But a box that times only one part lost every trip (743).
- **Let it wait only until a leg from another hour arrives on that road.** Chosen: 0 of 60.

A log with no journeys cannot say that more will come. Its part counts, scaled, and is corrected with the next step.

## Wrong guesses

- A failing seed looked like lost trips. Its edition had moved a junction by under 5% of a road and changed its ids, which the builder rightly puts in doubt.
- A new format seemed necessary. Fields at the ends of the stored records were enough, so no store of 0.7.0 is converted.
