# 3118. An OpenStreetMap map that had had one update could not become a new register

**Status:** fixed

**Found by:** an independent tester, with `operator/new_register_of_the_same_extract_is_refused`

**How it showed.** Andorra, built afresh from the last edition's own extract, was refused: "7 of this map's ids may mean other roads". Each had passed to its retired road's successor.

**Cause.** The check looked for a retired road's successors afresh. Those were taken by then, since the last edition has them too.

**Fix.** An id may go to a successor that the edition records.

**Cost.** An app that names such a retired road, and whose map lacks it, gets its successor's time.

**Test.** `tests/maps/test_commands.py::test_a_new_register_may_give_a_retired_road_s_id_to_its_successor`.
