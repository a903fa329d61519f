# 30. A deputy with the old map said `unknown` for roads that had an expert

**Status:** fixed

**Found by:** the independent test of routing

**How it showed.** A relay whose map had one midpoint in another zone gave some 500 false `unknown` replies in
30 s.

**Cause.** A hub did not compare its map with a candidate's. The deputy dropped the copied offers that its own
map put elsewhere.

**Fix.** Only a phone with the hub's own map is a deputy or a volunteer, and only hubs with the same map lend
each other answers.

**Cost.** A full hub whose strong phones all have the old map gets no deputies, and says `busy`.

**What failed.** Nothing.

**Test.** `tests/sim/test_other_maps.py::test_a_phone_with_another_map_is_no_deputy`.
`routing/deputy_with_old_map` passes on an installed build.
