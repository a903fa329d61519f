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

**Fix.** The route is labelled if stops that most experts lack make 15% of its time, and either the map marks its signals and ferries but has none there, or they are on four
legs in five, five at least (`api/doubts.py`). The limit is a shorter route on a map with no marks.

**Cost.** It labels 1.5% of routes of 20 unmarked lights, crossings or ferries, and none of the score's streets, `rush-hour` or Aarhus, whose trips name no exits there.

**What failed.** Letting only an expert of 12 trips excuse the others brought 69% down to 14%. But routes over ferries, known to four riders of five
trips, then erred by 49% in log time, against 11%. Of the sweep's 1,950 cases, 121 got worse and 82 better. Letting riders of under six trips
hold another's stops down left it at 69%, and made ferries worse too.

**Test.** `tests/known/test_stops_of_a_route.py`, where `test_nor_a_short_route_on_a_map_with_no_marks` is expected to fail.
