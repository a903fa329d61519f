# 317. No relay took over if the last box had a newer map, and every question was refused

**Status:** fixed

**Found by:** the independent test of the latest fixes

**How it showed.** One box and three relays. The box loaded a map in which one road takes 2 s longer, and died 15 s later. All phones
stayed leaves and got `no_route`, after 110 s and after a restart too. 0.5.0 answered.

**Cause.** The fix of [bug 370](370-relay-with-another-map-steps-up.md) let no phone step up without the boxes' map. That bar had no end, and was saved.

**Fix.** Such a phone waits 30 s longer than the others, and then steps up. Labels for some minutes are better than no answers.

**Cost.** In that case the city has no hub for 30 s longer than in 0.5.0. A standby with another map that is cut off for over 33 s
steps up, as in 0.5.0.

**What failed.** Nothing.

**Test.** `tests/sim/test_volunteers_maps.py::test_relays_take_over_though_the_last_box_had_another_map`.
