# 733. No receipt is gathered while one side of a cut has a newer list

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** Four boxes were cut two from two, and a phone reached all. After a new list was handed to one side,
an erase had no receipt in 40 s.

**Cause.** Sides count as one only with one list, and the phone, which was the only bridge, carried none.

**Fix.** A hub replies to a note from an older list with its own list, as another note. Phones carry notes unread, so
those of 0.7.0 do this too.

**Test.** `test_a_phone_carries_a_new_list_between_two_sides_so_that_they_can_give_a_receipt` in
`tests/deposits/test_ledger.py`.

**What failed.** At first a box also took a list that retired it. A side of retired boxes then stepped down and answered nobody. Such a box leaves the list alone, so no receipt is gathered with it.
