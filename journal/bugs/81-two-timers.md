# 81. Two timers left running are read as a ferry

**Status:** limit

**Since 0.6.0.** An app can now mark such a leg `paused`, and it then does not count (`tests/model/test_told.py`). Untold, two
timers are the same observations as a ferry's two waits.

**Found by:** the project's own benchmark

**How it showed.** Among 5 to 12 trips, two like waits of over 10 minutes are published as stops.

**Cause.** They are the same trips that a ferry gives, so any rule publishes the same for both. Routes over
ferries must allow for the wait, so those over two such timers must too.

**Fix.** None. It does less harm now: a route keeps a rare long wait apart from its lights, so it moves `high_s`
and hardly the time. From 13 trips on, three are needed.

**Cost.** None measured.

**What failed.** Asking for three waits, with two published only as `long_wait`, was built. With six trips a
rider, the time over 20 ferries was then 26 to 71% too low, against 8 to 17%. Over ferries that keep one trip in
four waiting up to an hour, with 20 riders, the interval covered 5%, against about 73%.

**Test.** The expected failure
`tests/model/test_inputs.py::test_two_timers_left_running_are_not_read_as_a_ferry`.
