# 31. A summary of over 64 KB from another map lost offers for good

**Status:** fixed

**Found by:** the independent test of routing

**How it showed.** The keeper had 8,949 of a phone's 9,120 contexts, and said `unknown` for three roads.

**Cause.** Two parts of the summary added to one of the hub's zones under one stamp, and the second was
skipped as unchanged.

**Fix.** A zone is taken again if its offers differ, whatever its stamp.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/sim/test_other_maps.py::test_every_offer_of_a_large_summary_arrives_from_another_map`.
`routing/old_map_large_summary` passes on an installed build.
