# 72. Trips within the limits overran their deadline, and stalled a box

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** 2 roads at 1,440 times raised `Unavailable`. Five trips of 2,880 legs took up to 1 s, and
made others late.

**Cause.** A trip was worked out in one piece, with 30 µs allowed for a leg and nothing for a departure. Nothing
limited how many ran.

**Fix.** A trip of over 100 legs runs in slices, earliest first. The node times a sample leg, and stops asking
in time to finish. A trip that cannot finish, alone or behind others, gets 503 and the cause. If the processor
slows after that by more than was allowed for, it gets 503 at its deadline.

**Cost.** Of five trips of 2,880 legs at once, one or two are served. Such a trip has less time for its
questions, so at the default deadline more of its legs may be guessed.

**What failed.** Allowing 10% over the timed work missed 5 deadlines of 24 on a shared machine, whose speed
varied twofold. With twice the work allowed, 36 of 36 were in time. Leaving a trip's questions out of its work
let in a second trip that was refused late.

**Test.** `tests/client/test_large_trips.py`. On an installed build, `many_departures_come_late` passes.
`big_trips_stall_a_box` cannot take a 503. Its replacement, which also holds every trip to its deadline, passes.
On real processes, `tests/client/test_processes.py::test_five_large_trips_hold_no_other_question_up_for_a_deadline` has the script's
load and its limit of 400 ms, counted in the box's processor time.
The longest wait was 0.09 s. 0.5.0 fails it, with 1.19 s.

A second reader found that its retries hid the refusals that the script counts. The test now asks once, with a deadline of 5 s,
and allows no refusal.
