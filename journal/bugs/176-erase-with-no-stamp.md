# 176. With a new folder and new credentials, an old store undid an erase

**Status:** fixed

**Found by:** a lead from the independent test of the clients and the store, last pass

**How it showed.** Both folders were new, a road was erased, and a copy of the old store was put in. The road was
shared.

**Cause.** Only the old stamp told a new folder that trips had gone missing. It is what was left of bug 160.

**Fix.** Another folder's store stops sharing if it is older than this folder's last erase, stamp or no stamp.

**Cost.** So does an unrelated store that is moved in, until `control --share`.

**What failed.** Nothing.

**Test.**
`tests/store/test_restores.py::test_an_erase_in_a_new_folder_with_new_credentials_is_not_undone_by_an_old_store`.
