# 403. While the boxes are down, a volunteer that missed a new holiday keeps its older calendar

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** One of seven volunteers had no signal while the boxes and all other phones got a new holiday. The boxes then died, and its signal
returned. In 2 of 2 runs its rider got the weekday's time for the holiday (60 s for 120), labelled `catching_up`. In one run another phone, which had the
holiday, had every question for that date refused as `no_route`. Both lasted to the end of the run, 30 s later. Whether the label stays was not measured.

It is new with the fix of 394. Before that the volunteers voted, six to one. On 0.5.0 that volunteer's rider gets the weekday's time too, but no other
phone is refused.

**Cause.** In `OtherCalendars._by_boxes` a hub keeps the boxes' last word, whatever other volunteers remember, and a word has no age. A phone with links
to both kinds takes both words, and so treats the date as evenly split.

**Fix.** `Hello` has a new last field, `word_ms`: how long ago the volunteer last heard the source of its calendar. A hub gives its word up for one that is over 10 s later,
and a phone takes the latest. A volunteer that wakes from a pause says that it only remembers its word, though its links to boxes still seem open.

**Cost.** Up to nine bytes in a greeting. Words that are within 10 s of each other both stand, as before. If boxes that were cut off from each other differed,
volunteers follow those that were heard last.

**What failed.** A vote among the remembered words was rejected on paper, as it would spread the older calendar where most volunteers missed the change.

**Test.** `tests/routing/test_volunteers_calendars.py`, the last four tests. The finder's script passes on an installed build.
