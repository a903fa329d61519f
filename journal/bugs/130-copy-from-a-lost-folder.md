# 130. A copy from before the data folder was lost undid later erases, and drew new ends

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** The folder was lost, the node started, and a copy of the store was put in. An erase was
then undone by putting that copy in again. A sixth of the roads withheld near trips' ends also came on offer.

**Cause.** The new folder kept its own secret. So the copy always looked like another folder's, which no erase
here was about, and each secret stopping point was drawn anew.

**Fix.** A folder that has erased nothing takes the secret and the counts of the store that is put into it.
Any such store also counts as a gap, so an older copy that returns after an erase stops sharing.

**Cost.** A folder that has erased something keeps its own secret, as its fingerprints need it, so there the
stopping points are still drawn anew. The first and last roads stay withheld.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_copy_from_a_lost_folder_undoes_no_later_erase` and the test
after it.
