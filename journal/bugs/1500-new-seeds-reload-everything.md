# 1500. New seeds from the service reloaded a node's whole config

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A box whose next map was staged switched its ids unasked, and vouched for 207 s on a road of 51. With a half-edited config, a missing map or a full disk, a node never took the new seeds, and a box fetched no edition.

**Cause.** The seeds were merged into the config as it was read, so the only way to apply them was a reload.

**Fix.** The running node keeps the service's seeds apart from the config's, and takes them straight from the reply. The merge and its flag are gone.

**Cost.** A reload no longer reads `credentials/seeds`, which only the node writes.

**What failed.** Nothing.

**Test.** `tests/enrolment/test_running.py::test_new_seeds_are_taken_without_a_reload_of_the_config`
