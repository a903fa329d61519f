# 357. A phone that did not know the boxes' name for its own clock withheld everything

**Status:** fixed

**Found by:** the independent test of the operator's tools, third pass

**How it showed.** The box had a newer name for the city's time zone than the phones' systems knew. 20 of 20 replies were
`unknown`, though the expert had 30 trips. 0.5.0 answered.

**Cause.** Since the fix of bug 112 hubs sent the zone's name alone, and a name that a node lacked disputed every date.

**Fix.** A hub also sends a digest of what its zone does for a year either way. A node that lacks the name, and whose own zone
has that digest, reads it as its own.

**Cost.** About ten bytes in a hub's `Hello`. A phone whose rules for the zone are out of date too still withholds.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_phone_knows_its_own_clock_under_a_new_name`.
