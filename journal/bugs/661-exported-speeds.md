# 661. The export rounds slow roads' times, can leave an empty file, and leaves old speeds in OSRM

**Status:** fixed

**Found by:** the independent tests of the clients and in the field

**How it showed.** Roads of 52 s and 150 s both became 75 s. Of two exports at once, the first reported success and left no rows. By the guide's commands OSRM gave an erased road 190 s for 19.

**Cause.** Speeds were whole km/h. All writers shared one draft's name. `osrm-customize` changes OSRM's files in place.

**Fix.** Speeds under 10 km/h have two digits. Each export gathers its rows in a file with no name, and replaces the old one under a lock, keeping its mode and any link to it. The guide starts from a fresh copy of OSRM's files.

**Cost.** An OSRM that reads no decimals needs `--whole-kmh`.

**What failed.** A draft for each process would leave a central copy behind at each kill. The guide's new step has not been run against OSRM.

**Test.** `tests/client/test_plain_mistakes.py`: `test_an_exported_speed_is_within_a_twentieth` and `test_exports_that_overlap_each_leave_a_whole_file_with_its_mode_and_links`
