# 192. While new lengths rolled out, offers under older ids were dropped

**Status:** fixed

**Found by:** the independent test of the core under load

**How it showed.** Three boxes of four had a map that lengthened some roads. Phones had the last box's roads
under other ids. That box vouched for its own answer at confidence 0.24, against a phone's 0.97.

**Cause.** An agent took a road of another length for a rebuilt one only if it had the same id and junctions.

**Fix.** It now looks for each segment that another hub could take for the road: one nearby with its junctions,
or with its id and direction. An offer is withheld by its own length, and no longer by its segment.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/sim/test_other_maps.py::test_an_offer_for_a_rebuilt_road_is_passed_on_under_any_ids`.
Its script passes on an installed build.
