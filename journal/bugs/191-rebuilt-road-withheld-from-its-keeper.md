# 191. While new lengths rolled out, an agent withdrew an offer from a keeper that it had no link to

**Status:** fixed

**Found by:** the independent test of the core under load

**How it showed.** One box of four and a phone had a map that lengthened a road. Once the link between that box
and the phone's agent was cut, the box vouched for its own answer at confidence 0.18, against the phone's 0.97.

**Cause.** An agent passed on offers for another length only while a hub that it was linked to had another map.
Among over 128 hubs most have no link, so no fault was needed there.

**Fix.** Each hub's record in the directory names its map. An agent passes those offers on while any listed
hub, or any volunteer that is present, has another.

**Cost.** Nine bytes a record. A listed box that is down with the old map keeps those offers flowing, and their
phones awake, until it is updated or retired.

**What failed.** Nothing. The case of over 128 hubs was not run.

**Test.** `tests/sim/test_other_maps.py::test_an_offer_for_a_rebuilt_road_reaches_a_keeper_that_has_no_link_to_its_agent`.
Its script passes on an installed build.
