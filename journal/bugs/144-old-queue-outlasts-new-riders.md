# 144. Three riders who agreed on 45 s could not dispute an old expert's 134 s

**Status:** fixed

**Found by:** the independent test of the model's and the clients' fixes

**How it showed.** A van had met temporary lights on four days in five, and left five weeks before. Three
riders had since driven 11 times each with no stop. The reply was the van's, with no label.

**Cause.** The fix of bug 19 excused any rider with under 12 trips whose time lay in one of the expert's two
groups, however unlikely that was.

**Fix.** The excuse needs a chance of at least 1 in 500 that so many trips were all of that kind, and does not
hold for a rider who drove much later.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/model/test_consensus.py::test_riders_who_met_no_queue_outvote_an_expert_who_mostly_did`.
Its script passes on an installed build.
