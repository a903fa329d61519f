# 175. A folder that was moved onto a full disk stopped sharing after an erase had waited

**Status:** fixed

**Found by:** the independent test of the clients and the store, last pass

**How it showed.** The folder was moved, the node started on a full disk, and an erase waited. After a restart
sharing was off.

**Cause.** An erase at once made any store from before the move suspect, and this one could not save that it had
seen the move. It is what was left of bug 161.

**Fix.** Earlier copies become suspect when the erase is carried out, whose commit saves that. Until then the
erase applies to whichever store is there.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_folder_moved_onto_a_full_disk_shares_after_an_erase_has_waited`.
