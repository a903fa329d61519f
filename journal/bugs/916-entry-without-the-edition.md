# 916. Keepers vouched for new zones whose records an entry was dropping

**Status:** fixed

**Found by:** an earlier audit of deposits, which recorded it as a limit

**How it showed.** A hub failed to take an edition for over two minutes.

**Cause.** An entry drops the records of a zone that its map lacks.

**Fix.** A keeper labels a zone that it saw an edition add, while any hub has had an earlier map for 5 s. Heartbeats
carry the earliest.

**Cost.** Those zones are labelled until 130 s after the last hub has the edition.

**What failed.** Nothing.

**Test.** `tests/deposits/test_standing.py::test_a_new_zone_is_labelled_while_some_entry_lacks_it`.
