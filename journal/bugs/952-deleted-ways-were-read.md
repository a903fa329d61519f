# 952. Deleted ways, barriers, conditional tags and turn restrictions

**Status:** partly fixed

**Found by:** the list of the map reader's limits

**How it showed.** An extract that JOSM saved kept its deleted roads. Cars passed bollards, and used ways with `access=psv` and ferries for walkers. A road that opens only at some hours was missing, so its riders were matched to another.

**Cause.** libosmium passes over `action="delete"`, and the other tags were not read.

**Fix.** Deleted ways are left out. A fixed barrier shuts its way to cars and buses as far as the nearer node. A way is as open as it ever is.

**Cost.** A file with deletions is parsed twice. A road with a barrier is split at the next build. The mismatch on Kubička's held-out tracks is the same.

**What failed.** Turn restrictions need a new part of the map's format, which 0.7.0's phones would drop as they rebuild a map. That was not built. In Porto's centre, 77 of 9,717 timed legs end in a turn that a map seven years newer bans. How many were truly driven is not known.

Their lack hardly shows in times. Made-up drives that obey that map's 28 banned turns were matched with fixes 1, 15, 30 and 60 s apart. Of 23,534 timed legs, 62 were over 50% wrong, and one of those was beside a banned turn.

**Test.** `tests/maps/test_osm.py`. A banned turn is expected to fail in `tests/known/test_wrong_matches.py`.
