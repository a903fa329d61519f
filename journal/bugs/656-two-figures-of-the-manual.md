# 656. A changed week was not followed, and a lone stop moved the time

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** After ten days at 60 s and five at 180 s, the answer was 64 s. One red light in three trips put `seconds` 39% from their median, where the manual said 17%.

**Cause.** A change was judged by ranks, and ten earlier days are too few for any rank to prove it. The time was a mean of logs, and rounding could take it further the same way.

**Fix.** The last four days or more are also a change if they lie 40% and four deviations beyond five or more earlier ones. Among three to five trips, one that is far slower than all the rest widens the interval, and leaves the time alone.
A rounded time that is still over half a grid from their median moves toward it by halves of the grid.

**Cost.** A run of red lights after only green ones may be taken for a change, until the next green. A reader times a swapped trip within 2% in 13% of cases, against 12% (`bench.privacy.recovery`). Each store learns its model again once.

**What failed.** Always taking the median raised the error on `rush-hour` from 8.1 to 8.3%. Moving only the far ones gives 8.0%. That at first took a route of lights and three trips a rider to 0.85 of its time, since the median holds the shorter of two waits.
The pool now multiplies that wait by 1.5, which is exact for even waits, and the route is at 0.91. It also showed that two unsure riders could outvote two sure ones, so a tie now goes to the surer.

**Test.** `tests/model/test_known_truth.py`
