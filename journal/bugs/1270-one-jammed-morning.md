# 1270. One jammed morning became a turn's time, or lights

**Status:** fixed

**Found by:** an independent test, as a lead

**How it showed.** A sensor had timed a route at 200 s for weeks. After one jam had cleared, 269 to 364 s was vouched for.

**Cause.** Today's rides told their exits and the sensor had not, so the turn got today's figures alone. And one slow day among five could not show a jam, so its trips were added to every route as lights.

**Fix.** An exit whose trips are all of one day is not named, if the others have no exit and no trips that day. Stops that other roads share are a jam too if one day's trips share their luck.

**Cost.** A true turn waits for its second day.

**What failed.** Going by one road's days alone would take the lights that a convoy meets together for a jam.

**Test.** `tests/model/test_turns.py::test_one_jammed_morning_is_neither_a_turns_time_nor_lights`
