# 954. The boxes' disks link riders from home to work

**Status:** partly fixed

**Found by:** `bench.privacy.keepers`

**How it showed.** A thief with every box's disk linked 43% of riders from home to work by their figures, and 77 to 90% if it also knew
which records came together.

**Cause.** Renewals that fall due overnight go together. The file kept their order for up to an hour, and a restart put the sort off.

**Fix.** The file is sorted anew once a 64th of its rows have come since the last sort, after a start, and at a stop. With every
renewal in one rush hour, a real file's order now links 42 to 43%, which the figures do alone.

**Cost.** A file is written over up to 64 times as much, and at most 1 MB a second. A sort goes in steps of 16 MB, with writes between them.
In three runs with 300 MB on a busy machine, a write waited at most 0.24 to 0.37 s. In one piece that was 1.6 to 1.7 s.

**What failed.** Encrypting the file was rejected on paper, since a box that starts unattended has the key on the same disk.

**What is left.** The figures link 43% of riders who hide no ends. Keepers must answer from their disks alone after a power cut, so
whoever has the disks can read every answer. The newest 64th of the rows, freed blocks and two copies of a file still show some order.

**Test.** `tests/deposits/test_stolen_disks.py`. It replaces a test that gave the thief every renewal's time, which no file could have
passed.
