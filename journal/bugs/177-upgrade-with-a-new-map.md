# 177. An upgrade that came with a new map set every trip aside

**Status:** partly fixed

**Found by:** the independent test of the operator's tools, last pass

**How it showed.** 0.5.0 had followed a map with new ids. The first start after the upgrade had a new survey, and
none of 6 roads was on offer. So too with the two changes swapped.

**Cause.** 0.5.0 describes a road as its first map had it, so the upgrade saw both changes at once. What 0.5.0
had found was used only if the map was the same.

**Fix.** A road that 0.5.0 still counted goes to the only segment like it, if that has its junctions, and either has
the id that 0.5.0 gave it or is on a map that only renumbers the last one.

**Cost.** None measured.

**What failed.** A survey on 0.5.0, and then new ids with roads added or removed at the upgrade, still sets
trips aside, since a service road could then be taken for a closed main road. Loading the last map and then the new
one brings them back.

**Test.** `tests/store/test_chains_of_maps.py::test_an_upgrade_may_come_with_a_further_map`. Its script passes on
an installed build.
