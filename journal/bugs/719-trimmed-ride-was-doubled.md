# 719. A trimmed ride under the same id was stored twice

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** One export showed an early stop and the other did not. The store went from 13 observations to 26.

**Cause.** Only a clash of the legs' names refused another ride, and the names have a source that counts the stops.

**Fix.** A ride is known by a digest of its fixes, which mended the rides that were sent again under a new map too. The second export gets 409.

**Cost.** None.

**Test.** `tests/rides/test_riding.py::test_nor_does_it_name_an_export_that_leaves_out_an_early_stop`
