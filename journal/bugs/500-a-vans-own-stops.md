# 500. A van's own stops are taken for a light that the cars missed

**Status:** limit

**Since 0.6.0.** An app can now mark such a leg `paused`, and it then does not count (`tests/model/test_told.py`). Untold, it is
the same as a ferry that two riders missed, and the rule that took 69% to 14% here took ferries from 11% to 49%.

**Found by:** the sweep that measured the fix of bug 472

**How it showed.** Two cars take 40 s on each of 20 roads. A van stops on each for 40 to 300 s, on two trips in three. With five trips
each, the route is 69% slower than the cars drive it, with no label, against 4% in 0.5.0. With eight trips it is 35%, and with 12 it is 6%.
Two vans of eight trips make it 142%, against 24%. That is in the model alone (seed 4).

**Cause.** Since the fixes of bugs 19 and 245, a few trips that met no stop may be luck, so they do not outvote a rider who shows stops.
A ferry that two of three riders missed gives the same answers.

**Fix.** None.

**Cost.** None.

**What failed.** Letting only an expert of 12 trips excuse the others brought 69% down to 14%. But routes over ferries, known to four riders of five
trips, then erred by 49% in log time, against 11%. Of the sweep's 1,950 cases, 121 got worse and 82 better. Letting riders of under six trips
hold another's stops down left it at 69%, and made ferries worse too.

**Test.** Expected to fail: `tests/known/test_stops_of_a_route.py::test_a_van_that_stops_does_not_slow_the_route_of_two_cars`.
