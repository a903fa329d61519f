# 668. A turn's time moved by one trip

**Status:** fixed

**Found by:** the independent test of the model. Its other half is [822](822-relearning-moved-an-answer-by-one-trip.md).

**How it showed.** One new left turn moved that turn's time from 142 to 103 s.

**Cause.** A turn used its first multiple of three trips, by day and speed. So a new trip could swap with a published one, and an old one could leave alone.

**Fix.** A cell keeps each exit's counted trips as of that exit's last step, and they move by the same test as the whole's.

**Cost.** A context with several exits takes up to twice the room. Up to two of an exit's trips wait, so order shows there as it does in the whole.

**Test.** `tests/model/test_turns.py::test_a_turns_figures_never_move_by_one_trip_however_its_trips_fall`.
