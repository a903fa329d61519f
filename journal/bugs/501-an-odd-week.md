# 501. After an odd week, a road's return to normal was not seen in time

**Status:** fixed

**Since 0.6.0.** The wrong guess was that a return could not be told from a pause. The fault was in finding the week's start. A run of the cumulative sum that had opened
by chance was still open when the week began, so the change was placed up to 11 days early, or failed its test of ranks. The search that corrects this looked for two levels
in all the days, and the return blurred them. If it finds none, it now looks again in the days up to where the run is plainest.

| Of 1,000 roads, over 10% off or shown with stops, eight trips after | Before | Now |
| --- | --- | --- |
| Five days at 3 times the usual time | 12.6% | 2.5% |
| At 1.5 times | 6.3% | 0.5% |
| At 0.67 times | 5.5% | 1.0% |
| Four days at 3 times | 22.4% | 3.8% |
| Five at 3 times, with a spread of 0.2 in place of 0.08 | 21.3% | 14.4% |
| Five at 1.5 times, with that spread | 28.7% | 26.4% |

Eight trips with a spread of 0.2 have a standard error of 7%, so even their exact mean is over 10% off for one road in six. Of 5,000 roads that never changed,
at most 0.2 points more lose days.

The rest of this page describes 0.6.0, but for its test.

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

**Test.** `tests/model/test_odd_weeks.py`. The finder's script passes on an installed build.
