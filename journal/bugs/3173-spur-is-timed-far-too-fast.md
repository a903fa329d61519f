# 3173. A street that a line drives there and back is timed far too fast

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/spur_is_timed_far_too_fast`

**How it showed.** The two hops at the turn took 80 s each, and were answered as 34 s and 50 s, with no label.

**Cause.** Each fix was placed alone, and 10 m sideways outweighed minutes of lateness. The feed's `current_stop_sequence` and `stop_id` were not read. Two straight pieces of a shape that met also counted as one pass.

**Fix.** A pass is judged by the stop that the feed names, and by the move from the last fix. A fix with two likely passes is passed over, and a chain begins only at a clear one.

**Cost.** With no named stop, the fixes near a turn are not used, so the time there is shared out as the timetable shares it.

**What failed.** Nothing.

**Test.** `tests/transit/test_made_up_buses.py`.
