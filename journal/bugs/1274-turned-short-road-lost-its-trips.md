# 1274. A road of a few metres lost its trips when a survey turned it

**Status:** fixed

**Found by:** an independent test, as a lead

**How it showed.** Between Andorra's extracts, roads of 5 to 8 m were closed and added again, though they kept their nodes and ways.

**Cause.** Their old and new lines were too far from parallel to share a stretch.

**Fix.** A road of up to 25 m that keeps its ways, its end nodes and its length is kept.

**Cost.** None seen. Moving [roads that slid](949-slid-road-passes-to-the-next.md) now loses 5 of 17,404 there, and saves 20.

**What failed.** A second lead, of roads that were four times off after those editions, was not borne out. With every road driven at one pace in 2013, no answer of 3,920 was over 17% off in 2021. The map's own times do change by up to five times, where a road's class has.

**Test.** `tests/maps/test_overlaying.py::test_so_does_one_of_a_few_metres_that_a_survey_has_turned`
