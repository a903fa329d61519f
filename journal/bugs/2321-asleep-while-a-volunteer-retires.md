# 2321. A phone that sleeps while its volunteer retires loses its next question

**Status:** open

**Found by:** trying another way into [bug 2320](2320-resting-on-a-retired-volunteer.md)

**How it showed.** Phones fell asleep while every box was paused and a volunteer was their entry. They woke 25 s after the boxes were back, and all 24 had their first route refused. In the one that was traced, a box had been found 0.5 s after it woke. 0.8.0 refuses such a question too.

**Cause.** A volunteer gives no lease, so the phone takes itself to be asked live, and a question has one try. It goes to the old entry as soon as the link is up, a moment before the greeting says that it is no hub. That phone ignores a route.

**Fix.** None has been built. The question would have to wait for a phone's greeting, and a hub that proves to be none would have to start the calls to others at once. Now those wait for the next tick. That changes the first question in every network without boxes, so it needs measuring there.

**Test.** `tests/known/test_retired_entry.py` is expected to fail.
