# 156. Boxes that were installed a month after their enrolment got no 31 days

**Status:** fixed

**Found by:** the independent test of the authority's and the runtime's fixes

**How it showed.** Three boxes that had been enrolled 32 days before were installed while an expert was off.
Its only box then died, and a poorer answer was given with no label.

**Cause.** The fix of bug 63 dropped an earlier list 31 days after the next was signed, whenever that came into
use. The authority did the same whenever it signed, in 0.5.0 too.

**Fix.** A steady hub with phones notes the day and its list. Hubs keep those notes, pass them on, and count a
list for 30 days after the last. The authority forgets by time only what it must to free a retired box's seat.

**Cost.** A field of the wire, and a small file that a hub writes once a day. The authority cannot see the
notes, so it does not warn of them. A list that retires a box must still reach the hubs within 31 days.

**What failed.** Counting from when each hub got the list, on paper: a wiped hub would start its own 31 days,
which brings bug 63 back. Noting each phone that leaves was built and dropped, since a hub takes a while to
notice one that has died.

**Test.** In `tests/secure/test_list.py`,
`test_boxes_that_are_installed_a_month_late_still_need_the_box_that_phones_know` and the one after it.
On installed builds, 200 of 200 answers lacked their label before the fix, and none after it.
