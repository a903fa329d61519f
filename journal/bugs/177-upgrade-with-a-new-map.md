# 177. An upgrade that came with a new map set every trip aside

**Status:** limit

**Found by:** the independent test of the operator's tools, last pass

**How it showed.** 0.5.0 had followed a map with new ids. The first start after the upgrade had a new survey, and
none of 6 roads was on offer. So too with the two changes swapped.

**Cause.** 0.5.0 describes a road as its first map had it, so the upgrade saw both changes at once. What 0.5.0
had found was used only if the map was the same.

**Fix.** A road that 0.5.0 still counted goes to the only segment like it, if that has its junctions, and either has
the id that 0.5.0 gave it or is on a map that only renumbers the last one.

**Cost.** None measured.

**What failed.** A survey on 0.5.0, and then new ids with roads added or removed at the upgrade, still sets
trips aside. The rule that ends bug 178 needs to know that no service road joined the same junctions, and 0.5.0 did
not record that. A road that got a new id, and one that closed and left its service road, give the same store and the
same map, so following one would give the other a wrong answer. Loading the last map and then the new one brings the
trips back.

**How it ended.** The shared comparison follows the roads of this story, and its test passes. A store of 0.5.0 still has no record of the roads beside its own, so others may be left in doubt. They stay on the disk, and `map build --after` settles them.

**Test.** `tests/store/test_chains_of_maps.py::test_an_upgrade_may_come_with_a_further_map` and `test_an_upgrade_may_come_with_new_ids_and_a_closed_road_after_a_survey`.
