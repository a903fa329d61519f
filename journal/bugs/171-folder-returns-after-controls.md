# 171. An erase or a suspension was undone when the data folder itself came back

**Status:** fixed

**Found by:** the independent test of the clients and the store, last pass

**How it showed.** The data folder was away for one run, in which the rider erased everything or suspended the
node. When the folder returned, its roads were shared and the node joined.

**Cause.** The stamp of another folder passed what it knew only to a new folder or a copy, and not to an original.

**Fix.** It passes to any folder that is older than the stamp. The suspension holds, and after an erase sharing
stops until the rider has repeated it.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_control_given_while_the_folder_was_away_holds_on_its_return`.
Its script passes on an installed build.
