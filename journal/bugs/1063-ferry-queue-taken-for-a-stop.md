# 1063. A ferry's queue was taken for a stop

**Status:** partly fixed

**Found by:** the third independent test of the clients

**How it showed.** Waits of over 5 minutes were dropped, and a trip of 1,074 s was given 641 s, with no label.

**Cause.** Only a stop on the ferry's own leg counted, and the queue is on the road before it.

**Fix.** A stop within 500 m of the quay, and an hour of boarding, counts for the ferry, unless the rider turned round since. A phone still hides it as a stop.

**Cost.** A new wrong time: 45 minutes parked on the way to the quay, or in a loop off it, make a ferry of 375 s take 3,070 s. At the roadside, its fixes are those of a queue.
The old bug was worse. It took the long waits of every rider on every ferry, so nobody could dispute it. This one needs a rider who parks there with the recorder on.
A lone such trip of over five times the median does not count, and other riders can outvote a regular's.

**What failed.** The first rule took any stop near the quay that ended within the hour. An independent test made a ferry take four hours with a morning at work.

**Test.** `tests/rides/test_matching.py`. Parking is expected to fail in `tests/known/test_wrong_matches.py`.
