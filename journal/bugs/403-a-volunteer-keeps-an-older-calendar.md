# 403. While the boxes are down, a volunteer that missed a new holiday keeps its older calendar

**Status:** open

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** One of seven volunteers had no signal while the boxes and all other phones got a new holiday. The boxes then died, and its signal
returned. In 2 of 2 runs its rider got the weekday's time for the holiday (60 s for 120), labelled `catching_up`. In one run another phone, which had the
holiday, had every question for that date refused as `no_route`. Both lasted to the end of the run, 30 s later. Whether the label stays was not measured.

It is new with the fix of 394. Before that the volunteers voted, six to one. On 0.5.0 that volunteer's rider gets the weekday's time too, but no other
phone is refused.

**Cause.** In `OtherCalendars._by_boxes` a hub keeps the boxes' last word, whatever other volunteers remember, and a word has no age. A phone with links
to both kinds takes both words, and so treats the date as evenly split.

**Fix.** None. By the code, it ends when a box is back or the boxes are retired. The fix of 394 stays, since that bug gave wrong answers with no label
after a single cut.

**Cost.** None.

**What failed.** Nothing was tried. A vote among the remembered words would settle this case, but would spread the older calendar where most volunteers
missed the change. To choose the later word, a greeting must tell its age.

**Test.** `tests/known/test_older_calendars.py` is expected to fail, for the volunteer and for the phone.
