# 3408. A trace that was saved in whole minutes is stored with wrong times

**Status:** fixed

**Found by:** an independent tester, in `clients/trace_saved_in_whole_minutes`

**How it showed.** A spreadsheet had dropped the seconds of 15 traces. Roads of 100 s and 22 s were answered as 73 s and 35 s, with no label.

**Cause.** Only the first fix of each minute was kept, so a queue was spread over its neighbours.

**Fix.** If each minute has as many fixes, to 5%, and they are in order, their count gives their seconds. The script's roads are then 99.5 s and 21.5 s. Otherwise the ride is refused, naming the cause. A recorder that writes once a minute is read as before.

**Cost.** Such a trace is refused if it has a pause or a tunnel, was recorded by distance, or touches fewer than four minutes.

**Test.** `tests/rides/test_doubts.py`.
