# 299. Erasing one road needed twice the store's size free

**Status:** fixed

**Found by:** the independent test of the store's and the clients' fixes

**How it showed.** With 1.5 times the store's size free, an erase of 2.5% of its trips waited, and observations were
refused. 0.5.0 needed 0.7 times. It was never released.

**Cause.** One road's trips lie on nearly every page. The erase was one commit, which since the fix of 138 needs room
for its journal twice.

**Fix.** If that commit is refused, the erase is made in about 16, and its roads are withheld meanwhile.
The same erase now ends with 0.7 times the store's size free, as in 0.5.0.

**Cost.** Such an erase learns its contexts 16 times. On a disk that is quite full, each retry of an erase of over 50
trips makes two attempts.

**What failed.** Nothing.

**Test.** `tests/store/test_journal.py::test_an_erase_with_no_room_for_one_commit_is_made_in_several`.
