# 1118. Amid faults, replaced answers are served or pooled for over 10 s

**Status:** fixed

**Found by:** the random schedules, once [their judge's excuses](../excuses.md) were taken back

**How it showed.** Up to 30 replies in a schedule. Seed 21440 takes only a restart of both boxes, a lossy phone and a cut. `47126 --sleep`, which CI does not play, has one too.

**Cause.** There were five. In 21440 and 23108 a phone told only a volunteer (bug 1220). In 23033 and 21285 a keeper was passed over, or was known to no phone (1205 and 1206). 47126 is limit 917.

The fifth showed when `23108 --most-boxes 40 --sleep --routes` failed again, with 28 superseded answers. Every box was paused, and a willing phone came back from a backup that lacked one trip.
Two volunteers called it within 3 s, as a standby. It sent both away, since a phone takes no caller as its home, and its old roster did not name them. Its own search tries the strongest
standbys first, and those had just restarted too. They answered its pings, so it took them for hubs behind a lossy path, and dialled each five times a second. It found a volunteer after 5 s, and was cut off
40 ms after it had begun to send.

**Fix.** Each of the first four has its own. A phone that has no home, and a change that no keeper has had, calls back a hub that calls it. It presses no device that has said that it is no hub.

**Cost.** One handshake.

**What failed.** Taking the caller's own link as a home would save that handshake. It was not built, since much of the phone tells its homes from its callers by who dialled. If the goodbye on that link is lost,
the volunteer refuses the call back as a crossed dial. The phone then needed 3 s more, on one of 20 seeds.

**Test.** The last two stories in `tests/deposits/test_hearsay.py` fail on each of 20 seeds without the fix, and pass on each with it. The other causes have their own.
