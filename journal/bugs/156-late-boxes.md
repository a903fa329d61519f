# 156. Boxes that are installed a month after their enrolment get no 31 days

**Status:** open

**Found by:** the independent test of the authority's and the runtime's fixes

**How it showed.** Three boxes that had been enrolled 32 days before were installed while an expert was off.
Its only box then died, and a poorer answer was given with no label.

**Cause.** The fix of bug 63 drops an earlier list 31 days after the next was signed, whenever that came into
use. 0.5.0 kept the earlier list until the authority signed another, and so labelled these answers.

**Fix.** None yet. Hubs would have to keep, and tell each other, when a list was first held, since a new box
has never held the earlier one. The guide says when the 31 days start.

**Cost.** None.

**What failed.** Counting from when each hub got the list was not built. A new or wiped hub would start its
own 31 days, which brings bug 63 back. The fix of 63 stays, since that bug labelled every answer for good.

**Test.**
`tests/secure/test_list.py::test_boxes_that_are_installed_a_month_late_still_need_the_box_that_phones_know` is
expected to fail.
