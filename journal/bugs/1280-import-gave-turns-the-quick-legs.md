# 1280. A large import timed each turn by its quick legs

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** A box imported a fleet's log with named journeys. Its routes took 365 s for a true 429, with no label.

**Cause.** A leg got its exit only from the same call, or from the last few rows before a small one. `observe` cuts a log every 5,000 rows,
and the legs that a cut parts from their next are mostly the slow ones.

**Fix.** The store remembers the last leg of each named journey, and joins it to the next, whatever the calls' sizes and however many rows lie between.
That has the road learned again, which would be slow for an import. So `observe` tells those exits itself.

**Cost.** `observe` reads up to 100,000 rows ahead, if they have journeys. The store remembers 50,000 journeys, until it stops.

**Test.** `tests/store/test_exits.py::test_a_named_journey_gets_its_exits_whatever_rows_come_between`, and
`tests/client/test_import_counts.py::test_a_leg_is_told_its_exit_though_the_next_is_in_a_later_batch`.
