# 1206. A box that no phone had heard of did not look for volunteers

**Status:** fixed

**Found by:** the random schedules, with 21285

**How it showed.** Boxes were added during a cut. Another cut then left them with phones that knew only the first two, and had turned to volunteers. They
pooled a replaced answer for 11 s after the heal.

**Cause.** Neither group had the other's addresses in its search. One box found a volunteer by chance, among the standbys of a seed's roster.

**Fix.** A box that hears no member of some list in use calls the standbys too, as it did its own phones. A volunteer dials whoever calls it.

**Cost.** A few packets every 5 s on such a side. A forged call costs a volunteer one dial a second.

**What failed.** Nothing.

**Test.** `tests/deposits/test_blocks.py::test_a_box_that_no_phone_has_heard_of_finds_the_volunteers_of_its_side`
