# 160. An erase after the data folder was lost was undone by a copy of the store

**Status:** fixed

**Found by:** the independent test of the later fixes to the store and to reading files

**How it showed.** The node started empty, a road was erased, and the store's copy was put in. The road was
shared, with no warning.

**Cause.** A new folder under another folder's stamp did not note that trips had gone missing.

**Fix.** It does, so a store from before that erase stops sharing until the rider has repeated it.

**Cost.** None.

**What failed.** Nothing.

**Test.**
`tests/store/test_restores.py::test_an_erase_between_a_lost_folder_and_the_store_s_return_stops_sharing`.
Its script passes on an installed build.
