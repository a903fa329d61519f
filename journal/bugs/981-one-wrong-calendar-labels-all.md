# 981. With no edition, one box's wrong calendar has all answers labelled

**Status:** fixed

**Found by:** the project's own review of 0.7.0

**How it showed.** One box of four is given another weekend. Answers that it had no part in were then labelled.

**Cause.** Any box that saw another calendar doubted its own.

**Fix.** It does not if two thirds of the boxes in sight have its own. The odd box goes on doubting, and so labels what it asks and
answers. No box takes another's calendar, and none that is away is counted, which is where [the old vote](../carrying-editions.md) went
wrong.

**Cost.** While under a third of the boxes have a new calendar, the others vouch by the old one.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_one_odd_box_of_four_has_only_its_own_answers_labelled`.
