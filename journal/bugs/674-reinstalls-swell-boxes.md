# 674. Reinstalls swell and stall every box

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** 10,000 reinstalls took a box of 400 zones from 81 to 916 MB, and a wiped box replied late. After 45,000,
each start took over 5 s, even two years on.

**Cause.** A keeper cached a hash for each retired key in each zone, and made them all in one turn. The service signed a list
for each key. Those were forgotten only by the authority's date, which they never moved.

**Fix.** Seals are matched with a block cipher, in slices, with a cache of 8 MB. Twenty keys share a list. A series is
forgotten once the box's clock and the service's latest list both say that it is over. See [what keepers
match](../what-keepers-match.md).

**Cost.** A seal grows from 8 to 26 bytes between hubs and on their disks. Records from 0.7.0's disks are matched the slow
way until they lapse, and a box's first start on this release still checks its old lists.

**At size.** Two real boxes had a map of 500,000 roads, and one phone's deposits on 2,000 of them. 100,000 reinstalls through the service took them from 283 and 152 MB to 311 and 215.
On a crowded machine one was then ready in 2.7 to 3.4 s after three restarts, against 1.2 s before, and in 4.3 s after a wipe. None of the next 1,393 replies was late.

**Test.** `tests/enrolment/test_many_retired.py`
