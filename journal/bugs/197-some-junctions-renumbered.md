# 197. If under half of the junctions had new ids, their two-way streets were refused

**Status:** fixed

**Found by:** the independent test of the fixes for maps and calendars

**How it showed.** 16 of 16 questions across the two maps were refused. 0.5.0 answered them.

**Cause.** An id was believed only where most landmarks had new junctions.

**Fix.** It is also believed where the roads at the street's ends show its direction.

**Cost.** None.

**What failed.** Nothing.

**Test.**
`tests/sim/test_other_maps.py::test_a_two_way_street_is_followed_though_only_some_junctions_have_new_ids`.
