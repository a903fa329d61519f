# 14. Trips that waited for the store were tied to the wrong road by a reload

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** Trips on road 5, sent a second before a reload to a map numbered from 0 while the store was
busy, counted for the next road.

**Cause.** Batches queued outside the store's thread, so the new map overtook them. A body that was still
arriving, and an erase by segment, could be overtaken too.

**Fix.** A reload waits for the batches before it. Each call carries the map by which it was read, and is
refused if another has since given one of its ids to a different road.

**Cost.** A reload waits for queued observations, while the node is out of the network.

**What failed.** Nothing.

**Test.** `tests/store/test_archive.py::test_observations_belong_to_the_map_under_which_they_were_sent`.
