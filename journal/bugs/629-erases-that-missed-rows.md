# 629. Four kinds of erase missed rows and reported success

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** By id within a source, by a journey that a second import had added, by source after an upgrade, and by an app's own id for a retired road.

**Cause.** Ids were matched only as `SOURCE/ID`. A row that came again did not take its journey. Earlier formats kept the source inside the id. The table of an app's ids knew only open roads.

**Fix.** `erased_names.py` matches an id within the given sources, and cuts an earlier format's name at each slash. A row takes its latest journey. The table also pairs retired roads. An id with no source names the row that has none, or else the one source's. Where that is in doubt, the erase is refused.

**Cost.** An erase by id reads the whole table: 0.15 s against 0.08 s among 50,000 rows. An id of 0.6.0 that only looks like `van/1` goes with the source `van`.

**What failed.** Refusing every id that two sources have broke programs that erase their own row beside a log's. Falling back to any source would let a retry take that log's row.

**Test.** `tests/store/test_erased_names.py`, and `tests/store/test_winding.py`
