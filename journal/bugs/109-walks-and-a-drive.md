# 109. A few walks and one or two drives published a time that nobody drives

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** Two walks of 360 s and a drive of 80 gave 269 s.

**Cause.** Groups were sought only among five or more trips, and the mixture was too unsteady for a walk.

**Fix.** Walks are also parted from drives at any gap of a factor of two.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/model/test_inputs.py::test_too_few_drives_among_walks_are_not_mixed_with_them`. Its script
passes on an installed build.
