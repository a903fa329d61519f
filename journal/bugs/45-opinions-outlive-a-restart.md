# 45. Erased opinions shaped replies for up to 47 s after a quick restart

**Status:** fixed

**Found by:** the independent test of a cluster under load, and of routing

**How it showed.** After a device or its agent restarted, an erase, wipe, suspension or revocation took 14 to
47 s to reach `consensus`, where 10 is promised.

**Cause.** An opinion stands while its agent would have told of a change. A hub that is back within seconds
has forgotten its phones, and a phone that restarts at another home leaves its old agent reporting the earlier
run.

**Fix.** A hub tells every other that it has restarted, and opinions that rested on its earlier reports are
asked for again. A phone remembers its agents and has them told. Each probes the old link, and gives the run
up after 3 s. A wiped or restored phone has every hub told.

**Cost.** Two new messages. A restart of a phone costs two packets for each earlier agent. That of a hub or a
wiped phone costs two for every hub, at 256 a second at most, so a thousand hubs take 4 s to hear. After a
hub's restart, its phones give no `stale` answers until it reports them again.

**What failed.** Telling every hub of every phone's restart worked, but could not have kept up with a city.
Letting every opinion lapse after 8 s was rejected on paper, as it wakes idle phones and ends `stale` answers.

**Test.** `tests/sim/test_new_runs.py`, the three tests that end in `stops_voting`.
`load/erase_after_box_restart_lingers`, `load/wiped_phone_lingers_in_consensus`,
`load/revoked_after_box_crash_lingers` and `routing/erased_opinion_after_quick_restart` pass on an installed
build.
