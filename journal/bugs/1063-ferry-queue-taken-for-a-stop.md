# 1063. A ferry's queue was taken for a stop

**Status:** fixed

**Found by:** the third independent test of the clients

**How it showed.** Waits of over 5 minutes were dropped, and a trip of 1,074 s was given 641 s, with no label.

**Cause.** Only a stop on the ferry's own leg counted, and the queue is on the road before it.

**Fix.** A stop within 500 m of the quay, and an hour of boarding, counts for the ferry, unless the rider turned round since. A phone still hides it as a stop.

**Cost.** A break at the quay counts as a wait.

**What failed.** The first rule took any stop near the quay that ended within the hour. An independent test made a ferry take four hours with a morning at work.

**Test.** `tests/rides/test_matching.py`
