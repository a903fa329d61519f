# Hiding the centre of a private area

## The problem

A rider draws a circle round their home, and the phone withheld exactly that. A reader who sees the hole fits a circle to it ([1741](bugs/1741-area-shows-its-centre.md)).

## Options

A secret shift of the centre was rejected by reasoning, and not built. Drawn for each area, it is drawn again when the rider adjusts the circle or adds another, and the holes' overlap closes in on the home.
Drawn once for the phone, it is drawn again after a reinstall, or on a second phone. A fixed grid needs no secret: every centre in a square gives the same hole, whenever and wherever it is asked for.

The circle goes round the square's middle, and is wider by the way to a corner, so it holds all that was asked for. `bench.privacy.areas --riders 2000 --square M`, with 100 m blocks and radii of 100 to 1,300 m, names this share of centres:

| Square | Added radius | By the exact hole | From 3 routes | From 5 | From 8 |
| --- | --- | --- | --- | --- | --- |
| None | 0 | 100% | 2.1 to 3.0% | 4.5 to 5.5% | 10.1 to 13.7% |
| **500 m** | 360 m | 4% | 1.8 to 2.3% | 2.1 to 3.1% | 3.0 to 5.0% |
| 1,000 m | 720 m | 1% | 0.9 to 1.1% | 0.7 to 1.4% | 1.3 to 1.9% |
| A home with no area | | | 3.2% | 7.5% | 15.8% |

We took 500 m. It brings the best reader down to about the 3.5% at which one sweep names any home, and 1,000 m would withhold 2.4 times as much ground round a circle of 300 m.
With five routes, the share of roads on offer goes from 71 to 62% for a radius of 300 m, and from 46 to 37% for 1,300 m (`marks --riders 200`).

A wrong guess: the first run named up to 31% of the widest areas' centres. Its routes of 30 blocks were then often hidden whole, and the bench gave the reader their far ends. They now have 39.

## What it does not do

- Two areas meant for one home may fall on either side of a grid line. A reader who guesses so learns that the home is near that line.
- The grid is in the coordinates of the app's map. A map in metres with a new origin has another.
- A fog box has no rider, and withholds the circle as given. An erase by area is exact too.
