# 737. Exits that were guessed by chance gave a route the wrong time

**Status:** fixed

**Found by:** the script of bug 644, run again after the last fix

**How it showed.** A box timed usual traffic on ten signalled roads, and the route went from 423 s to about 360 s, with no label. With a row every five minutes on each road, a route took nearly twice its time. Another, of 343 s, was given 1,438.

**Cause.** With no `journey`, a leg's exit is the road on which a row begins as it ends. Rows that come on a beat follow only legs of certain lengths: every 18 s, only the green ones. The turn's figures were then theirs.
A log that came in small calls likewise gave exits to quick legs alone. And three green trips by one exit counted as plainly unlike the rest, since they were judged by their own spread.

**Fix.** `model/exits.py` guesses none for a road if its other legs would have been followed at least half as often, had they taken as long. Nor does it if the rows in view end before the older legs do.
Where vehicles overlap, it needs eight such legs, and on a busy road times to the second. A turn's trips are taken to vary no less than both groups do.

**Cost.** A log of many vehicles with no `journey` or `source` may name no turns, above all in small calls, and its turns are then pooled. So which exits it names can still depend on the calls. Exits that were guessed before stay stored.

**What failed.** Of the test's 84 kinds of log, 42 were over 5% wrong. The first two rules alone left 18, since a call of ten rows shows too little of any road. Never comparing a turn with untold trips was rejected on paper: an app may name only the turn that queues.

**Test.** `tests/store/test_guessed_exits.py`, and `tests/model/test_turns.py::test_a_turn_whose_few_trips_all_met_green_keeps_the_roads_light`.
