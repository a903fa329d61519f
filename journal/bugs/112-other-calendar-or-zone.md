# 112. Nothing noticed a node with another `time_zone`, `weekend` or `holidays`

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** Three questions whose truth is 45 s got 148 to 150 s, unlabelled, and no node warned. In two of them the asker's config was right.

**Cause.** A question crosses the network as an hour and a kind of day, and each node sorts its trips into those by its own config. Peers compared only
their maps.

**Fix.** Hubs tell each other their three settings, and pass on to their phones those that most boxes have. A node that differs warns. It dates its questions
by the boxes' settings, and withdraws an answer that would be another without the trips of dates whose clock or kind differs. Nothing else is lost, so two names of one
zone, a holiday to come, and one ordinary trip among many cost nothing.

**Cost.** A hub's `Hello` has its zone's name and five bytes for each holiday, and goes to all its phones again when the leading settings change. Two boxes that
differ both refuse the dates in dispute, since nothing shows which is right. A question on such a date that was sent before its node had heard any hub is refused too. A holiday that only a phone has is not used. A withdrawal shows a phone's hubs that the context had
trips on a disputed date. A phone with another zone is withdrawn even if its app gave it local times, which the store cannot tell. A trip's legs are dated from
its earliest departure, so while boxes are evenly split, a leg on another day may be checked for the wrong one.

**What failed.** At first every question for a disputed date was refused, which cost a phone that lacked a holiday the whole day.

**Test.** `tests/client/test_other_calendars.py`, on real nodes.
