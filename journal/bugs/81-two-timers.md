# 81. Two timers left running are read as a ferry

**Status:** open

**Found by:** the project's own benchmark

**How it showed.** Among 5 to 12 trips, two like waits of over 10 minutes are published as stops.

**Cause.** They are the same figures that a ferry gives.

**Fix.** None. It does less harm now: a route keeps a rare long wait apart from its lights, so it moves
`high_s` and hardly the time. From 13 trips on, three are needed.

**Cost.** None measured.

**What failed.** Asking for three was measured before (journal/stops.md): routes over real ferries then
covered 53 to 66%. It was not tried again.

**Test.** The expected failure
`tests/model/test_inputs.py::test_two_timers_left_running_are_not_read_as_a_ferry`.
