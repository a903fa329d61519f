# 952. Deleted ways, barriers, conditional tags and turn restrictions

**Status:** fixed

**Found by:** the list of the map reader's limits

**How it showed.** An extract that JOSM saved kept its deleted roads. Cars passed bollards, and used ways with `access=psv` and ferries for walkers. A road that opens only at some hours was missing, so its riders were matched to another.

**Cause.** libosmium passes over `action="delete"`, and the other tags were not read.

**Fix.** Deleted ways are left out. A fixed barrier shuts its way to cars and buses as far as the nearer node. A way is as open as it ever is.

**Cost.** A file with deletions is parsed twice. A road with a barrier is split at the next build. The mismatch on Kubička's held-out tracks is the same.

**Turn restrictions** were thought to need a new part of the map's format. But older nodes pass a road's details on unread, so its line now lists the ways that a car may not turn into.
Such a turn costs a match 100 m, as turning round does. Porto's taxis were matched to a map of the centre that is seven years newer:

| Price | None | 100 m | 300 m | Forbidden |
| --- | ---: | ---: | ---: | ---: |
| Banned turns taken | 82 | 65 | 16 | 0 |
| Timed legs | 9,724 | 9,702 | 9,742 | 9,774 |

Those trips have no true route, so this shows no gain. A turn that the fixes hold on to against 100 m was probably driven, and a higher price would invent a detour for it. Kubička's held-out tracks are matched as before.
Restrictions through a way, for some hours, against turning round, or for other modes are not read. Such a turn is matched by its fixes alone.

Their lack hardly showed in times. Made-up drives that obey that map's 28 banned turns were matched with fixes 1, 15, 30 and 60 s apart. Of 23,534 timed legs, 62 were over 50% wrong, and one of those was beside a banned turn.

**Test.** `tests/maps/test_osm.py` and `tests/rides/test_banned_turns.py`.
