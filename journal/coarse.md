# Coarse answers

## The problem

On nine hours of Porto's taxis, about 290 phones stored 41,000 legs and published nothing. None had driven a road three times in one hour.
Routes erred by 25.9% with phones and 24.2% with five boxes. A central mean of the same trips errs by 19.3%, and by 17.7% with the city's pace by hour.
[The keys](keys.md) were settled before this.

## The design

| Part | Rule | Where |
| --- | --- | --- |
| A road at any hour | Whole threes of trips, one from each hour, while no hour has three | `threes.py` |
| A class of road in a zone | The mean of three or more roads that the device already publishes there | `coarse.py` |
| The pace by hour | Only a box tells it, inside each of its classes' answers | `rhythm.py` |
| Pooling | Beside a refusal, the keeper pools them as opinions into six small numbers, which name nobody | `shrinking.py` |
| A leg | The road's pace shrinks toward its class's, and that toward the route's | `legs.py` |

Coarse answers are worked out from the model's cells, and only the choice of trips is stored. So ends, private areas, the hold-back and erasing act on them with no code of their own.
Answered legs are left alone, so a road that riders know is as it was.

### Why no difference shows a trip

Call a three, or one step of an hour's answer, a *block*. A reader can get at best sums of multiples of blocks.
Threes share no trip with each other, and nor do steps. A three has at most one trip of any hour, and none is taken once an hour has its answer. So each step has two trips that are in no three.

- A sum of threes alone has three trips or more.
- A sum with two steps keeps four.
- A sum with one step keeps its two. Its other trip either stays, or is cancelled by a three, whose other two are of other hours and stay.

`tests/store/test_coarse.py` checks this by rank on random histories. A class's answer is a function of published answers, so it adds nothing.
The pace by hour uses trips that wait, so it is not covered. It needs three vehicles, and so many roads that one time moves it by under a step of its grid.

As with any answer, an erase or a wipe can make a smaller step. So can learning a road again, as for a new map, if its trips came out of order: it then takes the earliest threes.

## What was tried

First a crude model on Porto's five folds, with log means, no rounding and one constant factor. It chose the design.

| A road's answer from | A class's from | Hours from | Phones | Five boxes |
| --- | --- | --- | ---: | ---: |
| None | None | The rule of thumb | 25.5% | 22.6% |
| All trips | None | The rule | 24.9% | |
| All trips | All trips | The rule | 24.2% | 19.9% |
| All trips | All trips | All trips | | 16.7% |
| One trip an hour | Published answers | Published answers | 24.4% | 18.4% |
| **One trip an hour** | **Published answers** | **All trips** | **24.4%** | **17.9%** |
| The same, with no rule of thumb | | | 25.6% | |

Classes from all trips gain a point with boxes, and would have beaten the best central method. They lost because a class less its roads' answers would leave the trips that wait.

**The rule of thumb stays,** as what the learned hours correct. Phones cannot tell hours without joining their aliases, so a city with no box that drives would have no rush hour, and would err by over 25%.
It is also the fixed measure by which trips of different hours are compared. A learned one would move every answer with no step.

Then the shipped code, with no network. Each row adds one change.

| Change | Phones | Five boxes |
| --- | ---: | ---: |
| No coarse answers | 25.9% | 24.2% |
| Roads, classes, and hours from published answers | 24.9% | 20.0% |
| Hours from waiting trips too | | 19.2% |
| Eight known legs count as much as the map, for the rest of a route | 24.1% | 19.2% |
| Paces compare means where there are stops | 23.9% | 18.7% |
| Only one trip from each hour | 23.8% | 18.9% |
| A grid of 32% for three trips, and a narrower interval | 24.0% | 18.9% |
| An hour is compared with its road's other hours, and another hour's answer counts for less | | 18.7% |

No gain, and not kept: shrinking answered legs, classes of one road, a box's pooled answer for a road that has hours, and adding each road's own variance to its pace.

**How far this is fitted to Porto.** No number was fitted to it, but the changes above were kept or dropped by its five folds, so its figures flatter a little. The last row gained on each fold alone.
The weights of 2 and 5 trips came from an earlier study of Porto, and moving them to 1, 5 or 12 changes thinned Aarhus by about a point at most. A road's deviation of 0.2 was chosen on Aarhus. The classes' edges lie between the usual speed limits.

### Wrong guesses

- *The choice of threes can be worked out from the dates.* A trip that came late pushed another out, and a restart forgot the guard against that. The cells now record it.
- *Two trips of one hour may both count.* The hour's answer then differed from the road's by two trips.
- *The usual rounding is enough.* A reader timed the trip that two answers share in 14.8% of cases, against 10.9% for two answers by the hour. The wider grid gives 11.5%.
- *The city's hours need a key.* Its keepers would hold an offer from every box, and every route would ask them.
- *Opinions are cheap.* A route's first asking cost a phone 50% more packets, since each leg asked each box. One ask now serves a zone.

## Results

On real nodes, over 951 routes in five folds (`bench.rides.first_day`), one run each:

| | Mean error | 80% interval covers | Legs from the map alone |
| --- | ---: | ---: | ---: |
| A phone for each taxi | 24.1% | 77.7% | 91% |
| Five boxes | 18.7% | 82.4% | 22% |

That misses the aims of 21% and of beating 17.7%. With phones, routes are said 5% too long, and one factor fitted to them would give 21.8%. It would be Porto's alone.

With no network (`bench.model.coarse`):

| Data | Without | With | Covers |
| --- | ---: | ---: | ---: |
| Aarhus, 5% of its rows on 30 phones | 23.7% | 14.6% | 79% |
| 20% on 30 phones | 19.4% | 13.1% | 84% |
| 1% on five boxes | 24.1% | 19.3% | 77% |
| 5% on five boxes | 21.3% | 12.9% | 83% |
| 20% on five boxes | 14.6% | 13.3% | 82% |
| All on five boxes | 12.8% | 12.2% | 85% |
| Generated commutes, 5% of the devices, two seeds | 11.9 and 11.9% | 11.3 and 11.8% | 92% |
| All the devices | 10.3 and 11.1% | 10.3 and 11.1% | 80 to 81% |

| Cost | Measured |
| --- | --- |
| Generated phones' deposits | 11% more in all. For 11% of phones it is over a half more. Classes add a third at most, so those are roads that had no answer before. |
| A Porto route's packets at the phone, simulated, five boxes | 20% more at first, and 13% fewer once the keepers have the opinions |
| The same with deposits | 3% more, and then none |
| A box with 24,000 cells | 0.3 s more to start, and 0.2 ms more for a trip. One trip in a hundred moves its hours, and so all its classes. |

### On trips that chose nothing

The variants above were chosen on the very folds that score them. So the code was frozen, and run once on two more parts of the same public set. **The gain was not confirmed.**

- *Later hours* are rows 1,001 to 1,999 of its training file, nearly all from 09:00 to 14:00 local time on the same Monday. They are in five folds, as above.
- *Other days* are its 320 test trips, of five dates in 2014. Those are cut short, and are asked of nodes that were given all 1,999 trips (`--asked`).

Each cell has the mean error of routes and what their 80% intervals cover, on real nodes. Each release times the routes by its own matcher, so their numbers differ by a few.

| | 0.8.0 | With coarse answers |
| --- | --- | --- |
| Later hours, five boxes, 927 routes | 17.4%, 90% | 16.9%, 87% |
| Its five folds | 17.8, 16.8, 15.9, 19.6, 17.0 | 17.4, 15.8, 17.4, 18.6, 15.5 |
| Other days, five boxes, 230 routes | 27.4%, 73% | 27.6%, 65% |
| Other days, phones | 27.8%, 74% | 28.2%, 69% |

With boxes the later hours gain half a point, which is within the folds' scatter, where the first trips gained over five. With phones, folds 0, 1, 3 and 4 of those hours err by 19.1, 19.6, 20.9 and 19.8%, and the map alone by 18.7, 19.7, 20.9 and 19.8%. Under 3% of their legs had more than the map.
Fold 2 was not finished with phones. Three of the boxes' folds first timed out on an overloaded machine, before they gave any figure, and were run again.

The likely cause is that the map and the rule of thumb already fit those hours, with 19.5%, against 25.9% on the first trips, which include a night. That was not traced. The other days are over a year later, and mostly of hours that no node had seen, so they are a hard test.
The bars of 19% with boxes and 25% with phones hold on the later hours, but 0.8.0 meets the first too. The intervals miss their bar of 77 to 83% on both sets.

Generated commutes on seeds 2441 and 2442 gain 0.2 to 0.4 points with 1 or 5% of the devices. With all of them they go from 10.2 to 10.2%, and from 10.6 to 10.7%. Aarhus chose one constant, so it is no clean test either.
A harness with no network was also written for Porto's boxes. It erred three points more than real nodes on the first trips, for no known cause, so its figures were not used.

### The export

Of OSRM's 167 routes, 44% of the legs are on known roads, both before the export and after it. With `--reweigh` it is 40%, where it was 27% while unknown roads kept OSRM's speeds.
Those routes are 10% longer, and 13% quicker by `trip`. Slowing a page's unknown roads by the pace of its known ones gave 39%, and was taken out.

### Readers

| The reader | Without | With coarse answers |
| --- | ---: | ---: |
| A rider who sweeps the map, and links home to work | 4.3% | 4.3% |
| One who is also handed each alias's classes, which no reply shows | 3.2% | 4.0% |
| A thief of every disk | 45.8% | 46.5% |
| Times a new trip within 2%, from two answers | 8.3% | 7.6% |
| Times a trip of an hour's answer | 10.8% | 11.4% |
| Names the home, handed every offer with the aliases joined | 10.6% | 10.4% |

The first three are means of three cities of 200 riders, so a point is six riders. The next two have a standard error of 0.5 points. The last is of two cities of 1,000 devices.
The readers of areas, marks and timing were not run with coarse answers.

## If three must know a minor road

[The proof of limit 88](bugs/88-what-a-reader-works-out.md) leaves out a design that the contract forbids. A rider's answer on a minor road is served only once three devices know that road, and under an alias for that road alone.
`bench.privacy.homes` applies that to a run's offers. It is not built. These are two cities of 1,000 devices, played for one second, where chance is 0.5%.

| | Home named | Within 250 m | Questions with an answer |
| --- | ---: | ---: | ---: |
| As shipped, with every offer joined | 10.6% | 39.0% | 84.3% |
| Three must know, and the roads' aliases are not joined | 7.6% | 33.5% | 82.5% |
| The same, if they are | 8.1% | 35.1% | 82.5% |

So it hides about a quarter of those homes for two points of answers, and leaves fifteen times chance. Main roads alone still point back to a home.
The target has ten phones for each road, which is far denser than these cities, and was not run. There nearly every road would have its three, so only the aliases would be left to help.
