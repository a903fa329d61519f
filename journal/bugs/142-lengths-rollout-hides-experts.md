# 142. A map that corrected lengths hid experts while it rolled out

**Status:** fixed

**Found by:** the independent test of routing's fixes

**How it showed.** With half of the boxes on the new map, 60 of 288 replies were a false `unknown`, and 48
more were `no_route`.

**Cause.** An agent left out offers for a road that its own map had otherwise, and a hub refused queries about
it, though other keepers had the phone's version.

**Fix.** While hubs' maps differ, agents pass those offers on, and a hub passes such a query to one with the
asker's map. Once no keeper in reach has that map, the road is refused as `no_route`.

**Cost.** One more hop for those queries.

**What failed.** Nothing.

**Test.** `tests/sim/test_other_maps.py::test_an_offer_for_a_rebuilt_road_reaches_the_keepers_that_have_it_so`
and `test_a_hub_passes_a_query_about_a_rebuilt_road_to_one_with_the_asker_s_map`. Its script gives 288 good
answers of 288 on the plain build, also with `--new`; `--roll` was not run.
Its script passes on an installed build.
