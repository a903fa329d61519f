# 1121. An erase by area left a ride's destination in the store

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** A ride ended within a road, which was therefore not timed. An erase of the area round it said 0, and the store kept that road's id and line as the last leg's exit.

**Cause.** An erase looked only at roads that have rows of their own. A turn into a road went only once that road was emptied.

**Fix.** An erase by place also finds the roads that are only turned into. A leg that stays, but turns into the place and meets the other filters, loses its exit in the same slices as the rows go. While that waits for the disk, no turn into a road with no rows is published.

**Cost.** An erase by place and time also reads the roads that lead there, and they are withheld until they are learned again. Each erased turn leaves a fingerprint, as a row does, so that an older store that is put back loses it again.

**Test.** `tests/store/test_erased_turns.py`.
