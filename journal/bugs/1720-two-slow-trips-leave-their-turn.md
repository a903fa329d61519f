# 1720. Two slow trips with no known exit were left out of their turn

**Status:** fixed

**Found by:** `lab check`, on two unseen worlds

**How it showed.** A turn got 8 s where its five trips took 13 on average, and the checker reported a `lone_turn`, which breaks promise 3.

**Cause.** If a road's only stops were two trips that had not taken its named exit, that exit got figures without them. A trip with no known exit counted as such. And even with a known one, the two sets of figures differed by two trips.
Generated worlds never showed it, since their legs follow each other to the second. The simulator finds no exits at all.

**Fix.** An exit gets no such figures. Two stops by another known exit are left out of the whole until they have a third.

**Cost.** None in labels or answers. In six generated worlds of 200 devices, with each leg's time moved by about 1.5 s, 10 of 130,000 phones' answers broke the checker's rule before, and none does now.
On real processes, another such world of 100 devices had five breaches on 0.8.0, and has none.

**What failed.** Nothing.

**Test.** `tests/model/test_turns.py::test_two_slow_trips_with_no_known_exit_are_not_taken_to_have_gone_another_way`
