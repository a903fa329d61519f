# 679. A second outage gets no volunteer for a minute

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** The boxes came back for 12 s and failed again. No phone stepped up for 58 s.

**Cause.** A resting relay looked for hubs only when a caller made a new link. Its callers still had their old links,
and only probed those.

**Fix.** While it has callers' links it looks each second whether one has been heard, which sends nothing. In 60
simulated stories the longest gap went from over 40 s to 8 s.

**Test.** `test_a_second_outage_gets_its_volunteer_as_soon_as_the_first` in `tests/deposits/test_ledger.py`. Its first
form, with callers behind NATs, passed without the fix.
