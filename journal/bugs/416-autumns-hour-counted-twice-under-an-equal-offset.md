# 416. Equal rows of autumn's repeated hour counted twice under a corrected zone

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Twelve rows, equal in pairs an hour apart, became 18 trips after `Europe/London` was corrected to
`UTC`. 0.5.0 fails too.

**Cause.** Only trips whose offset had changed were numbered again (113), and the two zones share one in winter.

**Fix.** All trips of that hour are, if the present zone does not repeat it. So is one whose number another has.

**Cost.** None measured.

**What is left.** If the first of two such trips is erased and imported again between two corrections of the zone, the
second counts twice. The first row is taken for the second trip, as a file's rows are numbered by the wall clock.

**What failed.** Numbering them by the moment was not tried: trips that 0.5.0 stored have none.

**How it ended.** A time with an offset is now keyed and numbered by its moment, so no zone enters into it. The conversion numbers format 4's rows again, once.

**Test.** `tests/store/test_time_zones.py`, the last two, and `tests/store/test_lived_store.py`.
