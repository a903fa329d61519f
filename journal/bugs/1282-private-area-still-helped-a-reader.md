# 1282. A private area still made a home easier to name

**Status:** fixed

**Found by:** `bench.privacy.areas`, written after a short run of `marks` named 10 of 200 homes with an area and 7 without

**How it showed.** That run's difference was chance: with 1,000 riders its reader names 6.0% with an area of 1,300 m, and 7.3% with none.
But a reader who knows the radius, and names the likeliest junction, did gain from an area of 500 m or more.

The table has the better of the two readers, before the fix and now. Each cell has 4,000 riders, so a figure's standard error is 0.2 to 0.6 points.

| Routes | No area | 100 m | 300 m | 500 m | 1,300 m |
| --- | --- | --- | --- | --- | --- |
| 3 | 3.9% | 3.7%, now 2.3% | 4.1%, now 2.7% | 6.0%, now 2.3% | 5.6%, now 1.9% |
| 5 | 7.3% | 7.4%, now 5.5% | 6.2%, now 5.8% | 8.4%, now 5.3% | 10.1%, now 5.9% |
| 8 | 17.9% | 14.3%, now 10.4% | 14.1%, now 14.1% | 16.1%, now 11.1% | 14.1%, now 12.6% |

**Cause.** The secret stretch beyond the edge had a home's spread, mirrored. That crowds its stops at the edge, and so traces the circle.
A circle fitted through them does not use that, and the first reader only fits one.

**Fix.** The stretch stops anywhere in its 1,000 m with the same chance.

**Cost.** About 500 m of each route that enters an area is withheld beyond it, where 330 m was.

**What failed.** A spread that tapers over 200 m at each end was no better than having no area, with 2,000 riders a cell.

**Test.** `tests/store/test_area_edges.py::test_the_stretches_do_not_crowd_at_the_edge`
