# 3153. A phone whose clock is put right leaves a false midnight with its keepers

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `keepers/corrected_clock_leaves_a_false_midnight`

**How it showed.** All 20 answers had the next day's version and confidence five hours early, with no label.

**Cause.** A deposit says how long it is until each midnight, by the wall clock. Nothing sent it again when that clock was put right.

**Fix.** A zone's row has how far the wall clock was from the hubs'. The phone deposits again at the first check-in that finds this moved by over 10 s.

**Cost.** If the hubs' own clock leaps, each phone sends such deposits once more.

**Test.** `test_a_phone_whose_clock_is_put_right_takes_back_its_false_midnight` in `tests/deposits/test_days.py`.
