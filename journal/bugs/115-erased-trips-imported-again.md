# 115. Erased trips come back with a longer export

**Status:** partly fixed

**Found by:** the independent test of the clients

**How it showed.** Six erased trips were stored and published again by the next import of their log.

**Cause.** New observations were not checked against the fingerprints of erased ones.

**Fix.** `observe` marks its rows, and the store leaves out a marked row that is new and has a fingerprint. The
receipt lists those. A corrected file may be imported after its whole day was erased, so the command counts them
and exits with 1, unless `--if-erased` says `skip` or `restore`.

**Cost.** After an erase, each batch of an import reads the file of fingerprints. Each row is longer on its way
to the node. Neither was timed. Fingerprints alone took sound rows for erased ones (bug 230).

**What failed.** Three erasures leave no fingerprint that a row would match, and their trips still come back:
`--everything`, which is meant to leave nothing; one by id that spares an exactly equal trip; and one whose road
has a new id in the later export, since the erase forgets the road. So do rows that come with another id or
source, and those that an earlier release erased. An app that sends a trip again also has it
stored, unless it sets `if_erased`.

**Test.** `tests/client/test_erased_rows.py`, and
`tests/store/test_rider_control.py::test_a_longer_export_does_not_bring_erased_trips_back`. The test after that
one is expected to fail.
