# 376. A phone that can reach only a box outside its roster is missed, with no label

**Status:** limit

**Found by:** the independent test under load, fourth pass

**How it showed.** Among 126 boxes, 24 phones were each blocked from all but one. Six were not heard, and 84 of 336 replies lacked
their label. With 90 boxes none did.

**Cause.** A phone knows about 100 hubs, and tries only those. No box calls a phone that it does not know.

**Fix.** None. Unlike in [bug 86](86-box-never-heard-of.md) the phone could have been told, but each phone that lost its signal would
then have to try all 4,000 boxes every few seconds. A longer roster only moves the limit.

**Cost.** None.

**What failed.** Nothing was built.

**Test.** Expected to fail: `tests/known/test_missing_labels.py::test_a_phone_is_blocked_from_every_box_on_its_roster`. It passes if
the box that is left is on the roster.

**Why it is a limit.** To be sure of finding one box in a city, a phone would have to hold every address and ping them all within the grace.
