# 2760. One new turn drives a phone from its volunteers

**Status:** open

**Found by:** the story of a copy that takes in turns, seed 1

**How it showed.** A phone asked ten times about one turn of a hot road, and no copy served it. The last seven went straight to a keeper.
All ten answers were the expert's, vouched for and alike. The keeper's load was at most 5% by then, since the rush had ended.

**Cause.** A volunteer passes on the first question about a turn, and takes the turn in. The phone learns only that it relayed, which lowers its value for the whole zone and fades over 10 s.
The first two questions went to the phone's two volunteers, whose values fell to 0.32 and 0.41 of a keeper's. So it asked its entry, and then a keeper.
The copies did hold the turn, and served the seven other phones that asked. What it costs in a rush with many turns was not measured.

**What may mend it.** A volunteer's relay could teach nothing if the copy will hold that answer next time. Other relays must still teach ([bug 2480](2480-volunteers-that-lack-the-hot-road.md)).

**Test.** `test_a_copy_takes_in_the_turns_that_riders_ask_about` in `tests/sim/test_copies.py`
