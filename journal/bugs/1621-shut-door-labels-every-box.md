# 1621. One box that turned callers away stopped all the others vouching

**Status:** fixed

**Found by:** independent studies of field faults and of peak traffic

**How it showed.** One box of four was frozen for 4 s in every 5, and the well ones vouched for 0 of 60 answers. So too for 134 s after one box had a twentieth of its processor for 12 s.

**Cause.** Among up to 100 boxes, one whose door was shut for 5 s marked every keeper as owed, in case a caller could reach no other hub.

**Fix.** It does so only while such a caller says so. A phone that has offers with no receipt, and has had no hub with two thirds for 2 s, nudges the boxes that answer its pings and take no call.

**Cost.** A phone of 0.8.0 sends no such nudge. That cost it its label, which was [bug 1860](1860-old-phone-at-a-busy-box.md). Among over 100 boxes no phone has that label ([bug 85](85-labels-assumed-away.md)).

**What failed.** Never marking the others was rejected, since it leaves that label out for every phone.

**Test.** `tests/sim/test_sick_boxes.py::test_a_box_that_turns_callers_away_spoils_only_itself`, and `tests/sim/test_pleas.py::test_a_hub_keeps_out_an_expert_that_can_reach_no_other`
