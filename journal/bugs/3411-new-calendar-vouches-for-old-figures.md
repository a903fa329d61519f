# 3411. After a calendar edition, a phone's short run takes the label off its old figures

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `operator/calendar_edition_vouches_for_old_figures`

**How it showed.** An edition made 20 past weekdays holidays. A phone with 1,500 roads took it, ran for 3 s and stopped. Then 66 of 150 roads were vouched for at 60 s, where working days took 180 s.

**Cause.** A road goes on answering with its old figures until it is learned again. But records named the new calendar at once, so keepers took those figures for the new one's. Live answers had no label either.

**Fix.** The store says which calendar sorted its figures, or that no single one did, and a road's debt keeps that through a restart.
A device's answers and deposits are marked as outdated until routing has been given the last of the new figures.

**Cost.** The mark is the device's, and not a road's. So all its answers are labelled `catching_up` while it learns again, and a phone deposits once more afterwards.
The tester's box of 1.8 million rows took 2.5 minutes for that. A calendar that changes only days to come costs nothing.

**What failed.** Nothing. A mark for each road was not tried: a past holiday touches most of a box's roads, and a deposit has one mark for its zone.

**Test.** `test_figures_are_labelled_until_a_new_calendar_has_sorted_them` in `tests/client/test_other_calendars.py`.
