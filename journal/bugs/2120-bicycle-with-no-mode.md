# 2120. A ride by bicycle with no `mode` was stored as a car's

**Status:** limit

**Found by:** the list of the manual's caveats

**How it showed.** A cyclist's rides became the car's time on each road, with no label.

**Cause.** No mode meant a car, whatever the fixes showed.

**Fix.** Such a ride is refused, with its cause, if nine tenths of its timed way are under 32 km/h, and 500 m of its roads are half as quick again as that pace. It is stored once it comes with a mode, or the device has one. A walk is refused alike.

Of 30 made-up rides on Leipzig's streets, so many were refused:

| km/h, varying by a fifth | 5 | 12 | 18 | 24 | 28 | A car |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 km | 30 | 30 | 22 | 17 | 8 | 0 |
| 4 km | 30 | 30 | 30 | 30 | 1 | 0 |

No real cyclist's ride was tried.

**Cost.** A car that is slow all the way is refused too, if its app gives no mode: 6 of Porto's 990 taxi trips, and 22 of 270 pieces of 600 fixes from Kubička's tracks. An app that ignores the error loses those, and its roads then seem a little quick.

**What failed.** A limit of 35 km/h refused twice as many taxis. To store the ride as a bicycle's would be another guess, and would put those taxis among the cyclists.
To label it needs a mark in each stored row. To label every untold trip at a cyclist's pace would label most rush hours.

**Proof of what is left.** Take a ride that is not refused. Either it passes 32 km/h on a tenth of its way, or on all but 500 m its quickest tenth has two thirds of the road's free speed. A car in ordinary town traffic can make those very fixes: all but 6 of the taxi trips are such rides.
The node is given nothing but the fixes, so it treats both alike. It could only refuse or label those cars too. A single observation has just a road and a time, so the same holds for it at any pace that a car can have.
This does not prove that no statistics, such as of speeding up, could do better on average.

**A second reader's verdict.** It holds: the node has only the fixes, and the promises let a ride have no mode. The manual left out a third kind of ride that passes, though the proof has it.
A cyclist at 24 km/h on streets of 30 is never refused, however far the ride goes. The manual now says so.

**Test.** `tests/rides/test_riding.py`.
