# 503. Riders of half a year ago put this week's out of the consensus

**Status:** fixed

**Found by:** the independent test of the last fixes

**How it showed.** Two riders drove 40 roads in July at 160 s, and two this week at 40 s. All had four trips, and lights on their other roads.
The consensus was over 100 s on 16 roads, against none in 0.5.0. One had no label.

**Cause.** The fix of bug 383 left out each unsure expert whom two slower ones contradict, whatever their age.

**Fix.** An expert that is older by four periods, or about two months, puts nobody out that way. All are pooled, and weighed by age.
No road is now over 100 s.

**Cost.** Where nobody is left out, the consensus lies between old and new, too near the reply for the label of bug 472. With old riders of only 60 days ago,
89% of such roads are off by a factor of 1.5 with no label, in the model alone. It was 98% before those two fixes. With them as many were off, but only 7% had no label.
Riders of 60 and 180 days ago give much the same.

**What failed.** A limit of a whole half-life still let riders of 180 days ago put out those of 60 days ago.

**Test.** `tests/model/test_few_uneven_trips.py::test_old_riders_do_not_put_unsure_new_ones_out`. The finder's script passes on an installed build.
