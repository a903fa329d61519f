# 619. Only the last 16 `ca lost` commands reached a sleeper

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** With one zone a command, a phone in the first zone did not deposit again.

**Cause.** The list kept 16 losses.

**Fix.** Each zone stays in its latest loss, and `--all` replaces them all.

**Cost.** The list names every zone lost since the last `--all`.

**What failed.** Merging the oldest two was rejected, since it would declare a zone lost at a later list than the operator did.

**Test.** `tests/deposits/test_standing.py::test_a_list_forgets_no_zones_loss_and_names_each_once`.
