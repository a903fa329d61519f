# 3179. `feed` stores rows twice, after a revised timetable or a killed box

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/files_again_with_new_timetable_are_doubled` and `transit/import_after_a_killed_box_doubles_rows`

**How it showed.** The same files with revised running times gave 72 rows for 36. An import that was repeated after the box was killed gave 1,327 for 1,319.

**Cause.** A row's id held the second at which the vehicle was reckoned to enter the leg. That depends on the timetable, and on the fix before.

**Fix.** The id names the vehicle, trip, service day, start and leg, and how often it has been timed there. The same pass with another time then conflicts, and draws the warning.
New ids would double what 0.9.0 has fed. So legs from before it last wrote a feed's file in that box's folder keep their old ids.

**Cost.** Those older legs can still be doubled by another timetable, and so can a trip that repeats and has no `start_time`. A vehicle that drives the same trip again in one day, after over 13 minutes out of the feed or on another trip, is stored once, with the warning: in Austin, 93 passes of 193,073.

**What failed.** At first a run had one id for each leg. But Austin's buses sometimes turn back, or keep their trip's id for another round, so 341 of 193,073 true passes were refused.

**Test.** `test_a_run_has_the_same_ids_by_any_timetable_and_from_any_first_fix` in `tests/transit/test_made_up_buses.py`, and `test_what_0_9_0_may_have_fed_keeps_its_ids` in `tests/transit/test_timing.py`.
