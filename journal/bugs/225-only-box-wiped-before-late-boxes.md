# 225. A wipe of the only box undid the fix for boxes that are installed late

**Status:** fixed

**Found by:** the independent test of the fixes for maps, calendars and the authority

**How it showed.** The only box lost its data folder just before boxes that had been enrolled 32 days earlier were
installed. It then died, and 180 of 180 poor answers had no label. 0.5.0 labelled them.

**Cause.** That box held the only note that the earlier list was still in use (bug 156).

**Fix.** Where no hub remembers `init`, each counts the list that it began with as in use until it first vouches.

**Cost.** In such a network, a box that starts with an old list has that list counted for 30 days.

**What failed.** Nothing. It still depends on the wiped box living until the hubs vouch, and on nobody calling
`init` again.

**Test.** `tests/secure/test_list.py::test_hubs_that_remember_no_past_count_the_list_that_one_of_them_began_with`,
and the last test in `tests/sim/test_authority.py`.
