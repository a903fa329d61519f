# 639. Midnight dropped sleepers' dates

**Status:** fixed

**Found by:** the independent test of keepers

**How it showed.** Six riders knew 60 s and three newer ones 150 s. All slept over midnight, and the reply went from `disputed` with 153 s to 60 s with no label.

**Cause.** The answers that a phone sets ahead had no days. A record's digest left the day out too, so a newer day alone was never sent.

**Fix.** Those answers have their days, and the digest covers them. A keeper gives a midnight's item the day of the one that it replaces, which mends phones of 0.7.0 too. An expert with no day is neither newer nor older than another.

**Cost.** A step that moves only the day now sends its record.

**Test.** `tests/deposits/test_one_verdict.py`, and `test_a_newer_day_is_sent_though_the_figures_stand` in `test_news.py` beside it.
