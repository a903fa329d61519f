# 425. A volunteer forgot the boxes' map

**Status:** fixed

**Found by:** a reading of the fix of 370

**How it showed.** In simulation, a volunteer was cut off and loaded another map. It no longer knew which map the boxes
had, which the fix of 370 goes by.

**Cause.** What a hub saves for its next run left out the boxes' map.

**Fix.** It is saved in either role.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/sim/test_standbys.py::test_a_volunteer_that_gets_another_map_while_cut_off_remembers_the_boxes_map`.
