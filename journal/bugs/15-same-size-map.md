# 15. `reload` kept the old map if size and file time were the same

**Status:** fixed

**Found by:** the independent test of the store, and the independent test of files and the field

**How it showed.** A map installed with a fixed file time was not read, and `reload` exited with 0.

**Cause.** The cache of the parsed map was keyed by size and modification time.

**Fix.** It is keyed by a hash of the content and the change time.

**Cost.** The file is read once more, to hash it.

**What failed.** Nothing.

**Test.** `tests/store/test_chains_of_maps.py`: `test_a_new_map_of_the_same_size_and_time_is_read`.
