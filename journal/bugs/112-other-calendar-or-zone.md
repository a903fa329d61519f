# 112. Nothing notices a node with another `time_zone`, `weekend` or `holidays`

**Status:** open

**Found by:** the independent test of the clients, second pass

**How it showed.** Three questions whose truth is 45 s got 148 to 150 s, unlabelled, and no node warned. In two of them the asker's config was right.

**Cause.** A question crosses the network as an hour and a kind of day, and each node sorts its trips into those by its own config. Peers compare only
their maps.

**Fix.** None was tried. Peers could compare a digest of the three settings, and refuse or label across a difference. But a new holiday cannot reach every
phone at once, so the comparison would have to be of the dates that matter, and that changes the wire.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/known/test_other_calendars.py`, on real nodes, is expected to fail for each of the three settings, and passes when they agree.
