# 3480. With undated positions, a bus that stands for 400 s loses that pass

**Status:** fixed

**Found by:** a review of the code, and then shown by the test below

**How it showed.** A bus stood for 10 minutes on a hop, and that hop was not timed. So the slowest passes were the ones left out.

**Cause.** A repeated place with no time of its own is ignored, since it may be an old position again. The next fix then seemed to follow a silence.

**Fix.** A repeat counts as word of the vehicle. After 400 s it is taken to have stood there, unless it then leaps further than it could have driven since the last repeat.

**Cost.** A tracker that freezes for that long, while its bus crawls a few hundred metres, puts the time on the first of those legs.

**What failed.** Nothing.

**Test.** `test_an_undated_vehicle_that_stands_for_long_keeps_its_pass` in `tests/transit/test_timing.py`.
