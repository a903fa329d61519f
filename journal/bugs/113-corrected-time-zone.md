# 113. After `time_zone` is corrected, trips stay in the wrong hour

**Status:** limit

**Found by:** the independent test of the clients, second pass

**How it showed.** A log in UTC was imported under `time_zone = "UTC"`. After the setting was corrected, its
08:20 rush stayed on offer as hour 7, and a second import stored every row again.

**Cause.** A trip kept only the city's wall clock, and the store did not record the zone.

**Fix.** A trip that comes with an offset keeps one, and is put on the city's clock whenever it is read. The store
lists the zones that it has had. Under a new one it learns the model again, and looks for an arriving trip by each.
Trips that waited for a step go on waiting, and a waiting erase keeps to the clock by which it was given.
A file's equal rows are numbered by the city's clock, so in the hour that autumn repeats two zones number them
differently. Stored trips of that hour are numbered again before they are matched.

**Cost.** Up to three bytes for each such trip, and one more look-up for each former zone. Neither was timed.

**What is left.** Trips that 0.5.0 or earlier stored stay where they are, and no rule can move the right ones. 0.5.0
writes the very same row for `07:20:00Z` under `UTC` and for `07:20:00` under `UTC` or `Europe/Copenhagen`, and its store
names no zone. The first must move and the others must not. Erase them and import their log again.

**What failed.** Rewriting the rows was not chosen: it needs room, and the fingerprints of erased trips
would no longer match an old copy of the store.

**How it ended.** Stores before format 4 lack the fact, so no design can mend the rest.

**Test.** `tests/store/test_time_zones.py` and
`tests/store/test_clock_changes.py::test_trips_with_offsets_follow_a_corrected_time_zone`.
`tests/store/test_former_releases.py::test_only_its_trips_with_an_offset_follow_a_corrected_time_zone` is expected to
fail.
