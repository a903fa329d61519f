# 1269. A route whose roads are slow on the same days has too narrow an interval

**Status:** partly fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Each day a whole route was quicker or slower, by a deviation of 25%. Its 80% interval covered 51%, and `arrive_by` was on time for 84%.

**Cause.** A route took any two legs to have a correlation of 0.2. Each road's answer is the same whatever the true one is, so only a device can know better.

**Fix.** A device gives roads with no stops the test for jams too, among themselves, by one trip from each of their last 12 to 24 days. A correlation over 0.4 sets `jam`, so no message has grown.
A route's correlation rises to 0.9 with the share of such roads among those with no stops. On real processes, the interval that covered 51% now covers 84%, and is on time for 92%.

On time and covered, in percent, for 20 roads with a deviation of 25%, over 30 draws:

| True correlation | 0.2 | 0.35 | 0.5 | 0.7 | 1 |
| --- | --- | --- | --- | --- | --- |
| One rider of 20 days, before | 96, 80 | 92, 69 | 90, 65 | 88, 58 | 84, 48 |
| After | 96, 80 | 94, 78 | 95, 88 | 95, 88 | 91, 79 |
| Four riders, before | 95, 79 | 90, 69 | 88, 63 | 85, 57 | 81, 48 |
| After | 95, 79 | 91, 71 | 94, 87 | 93, 87 | 89, 78 |
| Lights on every third road, before | 94, 82 | 91, 75 | 88, 70 | 86, 64 | 84, 58 |
| After | 94, 82 | 93, 80 | 94, 86 | 94, 86 | 92, 80 |

The routes of Aarhus, and those of `rush-hour` with seed 4, score just as before.

**Cost.** With 3,000 roads of 60 days each, learning took 16 s where it took 11, and midnight's review 0.28 s where it took 0.02, on a busy machine. So a device with over 20,000 contexts leaves this out.
The bit is alike along a commute. Where half of `bench.privacy.linking`'s riders were given a correlation of 0.7, reading it linked 6.3% for 4.6%, and 3.6% for 2.9% of riders who are alike.
As with any jam (653), the first roads that come one at a time get it only at their next step, or midnight.

**What failed.** [A higher correlation](../client.md) for all is wrong elsewhere: at 0.3, intervals cover 88% in Aarhus.
Testing every trip that counts was no better than one a day, and made the review four times as slow. With 0.8 for such a route, four riders' was on time for 88%.

**What is left.** A road with stops has spent the bit on those, so a route with stops on nearly every road is as it was. So is one whose experts have under 12 days, or over 20,000 contexts.
Two riders of 15 days, with a correlation of 1, are on time for 87%, since the error of their own times is shared too.

**Test.** `tests/model/test_same_days.py`, in which the route with lights on every road is expected to fail.

**Also left.** The independent test of the fix found that a road is compared with all the others of its hour. With 40 unrelated roads beside a route of 20, the interval covered 54% again, so the fix will seldom work on a box.
`tests/model/test_same_days.py::test_roads_say_so_whatever_else_their_expert_times` is expected to fail.

**Attempts at both,** in the commit "Try a second exit, a second bit and comparing roads in pairs". They ran on the real model and route, and changed no message.
Each cell is on time and covered, in percent, for one expert of 30 days and 20 draws.

| True correlation | 0.2 | 0.5 | 0.7 | 1 |
| --- | --- | --- | --- | --- |
| Lights on every road | 90, 81 | 88, 74 | 86, 70 | 83, 64 |
| With a second bit, for the trips that did not stop | 90, 81 | 91, 82 | 92, 84 | 90, 80 |
| Among 120 unrelated roads | 95, 79 | 88, 62 | 85, 56 | 82, 50 |
| Compared with each road that meets it | 95, 79 | 91, 76 | 92, 84 | 89, 78 |
| The same roads, if each is correlated only with the next | 100, 97 | 98, 89 | 93, 77 | 82, 46 |
| Compared with each road that meets it | 100, 97 | 99, 96 | 99, 98 | 90, 75 |

The second bit works, for a quarter more work in learning. It needs a field in each cell, answer, deposit, consensus and reply, and is one more mark by which to link a rider's aliases. For an interval on such routes alone, it is not shipped.
Comparing in pairs trades one wrong interval for another: neighbours can share their days while a route does not, as where queues spill back. It also marks 1.5% of the unrelated roads. Aarhus's routes scored the same with it.
