# 515. Erasing a closed road by its old id also erased the road that has the id now

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Road 5 closed, and the new map numbered road 6 as 5. `erase --segment 5`, which the warning
suggested, erased 12 trips of each. So did 0.5.0.

**Cause.** A lost road goes by its old id and any other by its present one, and an erase took all that had the id.

**Fix.** An erase that would take trips of both is refused, unless it also has an area or trips' ids. A road that was
rebuilt in its place under its id still counts as one.

**Cost.** Such an erase takes a second command. If the store cannot be read or is away when the erase is given, nothing
can be checked, and it takes both roads' trips later.

**What failed.** Nothing.

**The rest.** An erase now waits as a list of permanent ids. A set-aside road goes with it only if the store showed that it
was meant. See [erases](../erases.md).

**Test.** `tests/store/test_map_changes.py::test_an_erase_by_an_id_that_names_two_roads_must_say_which`, and the test after it.
