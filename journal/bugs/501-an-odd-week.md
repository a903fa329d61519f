# 501. After an odd week, a road's return to normal was not seen in time

**Status:** partly fixed

**Since 0.6.0.** For its first days, a return to normal gives the same observations as a pause in a lasting change, or a run of
green at a new light. A quicker rule for one is a wrong rule for the others, as the costs below show. That is a trade-off, and no
proof that this rule is the best.

**Found by:** the independent test of the clients

**How it showed.** Roads took 90 s for 60 days, 60 s in a holiday week, and 90 s since. After eight such trips the median answer was 78 s,
and 34 of 40 roads were over 10% off. A week of roadworks was published as stops. 0.5.0 does the same.

**Cause.** The odd week is a change, so earlier trips are dropped. The next six days then set the scale for finding another, and they mix both levels.

**Fix.** After 4 to 12 odd days, a return toward the earlier level is a change too, and needs less proof. Nearly all other days must lie
to one side of the odd ones, so that a run of red lights seldom counts.

On 600 roads with a spread of 0.08, eight trips after a week of 0.67, 1.5 and 3 times the usual time, the mean trip errs by 3, 3 and 6%.
It was 13, 12 and 50%.

**Cost.** Up to 1.3% of roads that never changed lose some more days, and errors rise by up to 0.2 points. Where a new light was
red for some days and then green, 2% do, and errors rise by up to 0.7 points.

**What is left.** About one steady road in seven is not helped, and a week of 1.5 times on a road with a spread of 0.2 only goes from 9.6 to 7.5%.
The trips before the odd week stay dropped, so confidence falls.

**What failed.** Dropping only the odd days kept the confidence. But a road that had settled 25% slower after its roadworks kept its old trips,
and its interval covered 67%, against 86%.

**Test.** `tests/model/test_odd_weeks.py`. What is left is an expected failure there. The finder's script passes on an installed build.
