# 952. Ways that an editor had deleted were read

**Status:** partly fixed

**Found by:** the list of the map reader's limits

**How it showed.** An extract that JOSM saved kept its deleted roads.

**Cause.** libosmium passes over `action="delete"`.

**Fix.** `maps/osm/markup.py` finds those, and they are left out. Turn restrictions, barriers and conditional tags are still not read, as the manual says.

**Cost.** Such a file is parsed twice.

**Test.** `tests/maps/test_osm.py::test_a_way_that_was_deleted_in_an_editor_is_left_out`

**What is left.** Barriers, turn restrictions and conditional tags are still not read. `tests/known/test_wrong_rows.py` has an expected failure for a barrier.
