# 139. An erase by its first id misses a trip that 0.5.0 gave a source

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** A log was imported on 0.5.0, and again with `--source van`. After the upgrade, `erase --id
5-0` erased nothing.

**Cause.** 0.5.0 dropped the shorter id's key, so its store cannot tell a renamed trip from one that always
had the longer id.

**Cost.** None.

**What failed.** No fix is possible. On 0.5.0, a log imported without a source and then with one, and the same log
imported only with it, left equal trips and keys. Giving every converted trip a key for what follows each slash was rejected on paper: `--id
5-0` would then take that row of every source, which never had that id.

**Fix.** Since 629, an erase cuts such a name at each slash. It takes the row if its source is given, or if no other row can be meant.
Otherwise it is refused, and names the source.

**Test.** `tests/store/test_former_releases.py::test_an_erase_by_its_first_id_finds_a_trip_that_it_renamed`
