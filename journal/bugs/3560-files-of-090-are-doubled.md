# 3560. Files that 0.9.0 had fed were stored again after the upgrade

**Status:** fixed

**Found by:** an independent tester, with `enrol/files_of_090_again_are_doubled`

**How it showed.** The same folder was fed again with the same timetable and weather, and passes were stored twice with no warning.

**Cause.** Legs from before the upgrade keep 0.9.0's form of id ([bug 3179](3179-feed-stores-rows-twice.md)), which ends with the second of entry. But fixes are now placed otherwise, so that second can differ.

**Fix.** For such legs `feed` asks the box which ids it has for that vehicle, trip and segment, by `POST /v1/fed-ids`. One within 400 s is the same pass.

**Cost.** The box reads its whole table of trips once for each 2,000 such legs. Newer legs cost nothing. A pass whose second is the same and whose time differs draws the warning: 16 of 152 in the script. One whose second differs draws none, even with another weather.

**What failed.** The script still fails unchanged, since it allows 156 rows and 0.9.0 alone stores 157. The second feed now adds none, and `--zigzag` passes. Keeping 0.9.0's whole way of timing, only to work out its ids, was considered and not built.

**Test.** `test_what_0_9_0_fed_is_not_stored_again_though_it_reckoned_other_seconds` in `tests/transit/test_commands.py`.
