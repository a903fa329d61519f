# 663. A private area let a reader name the home at its centre

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** A circle fitted to where five routes came into view named 30 of 32 homes, against 1 of 24 with no area.

**Cause.** An exact circle was withheld.

**Fix.** Where a journey crosses the edge, a secret stretch of up to 1,000 m beyond it is withheld too, with as much spread as a home's. See [one definition of a journey](../one-journey.md).

**Cost.** About 330 m more of each route that enters an area. `hide_ends = false` turns it off with the other ends.

**Test.** `tests/store/test_area_edges.py`, and the first reader of `bench.privacy.marks`
