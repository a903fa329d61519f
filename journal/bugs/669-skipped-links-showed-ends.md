# 669. Legs that skipped short links had no ends hidden

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** Twelve legs with no name left out the links of 10 m between them, and the first and last were on offer.

**Cause.** With no name, only runs of two legs or more were joined across a gap.

**Fix.** Single legs join too across up to 60 m, if their times fit (768). Those of one minute are put in order by distance.

**Cost.** Three lone observations on roads that close, each beginning as the last ends, are taken for a journey.

**Test.** `tests/store/test_journeys.py`
