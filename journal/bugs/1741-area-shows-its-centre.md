# 1741. The hole that a private area left showed its centre

**Status:** fixed

**Found by:** a review of the manual's warnings

**How it showed.** Where a phone knew the roads all round an area, the hole named its centre in every case. The manual said to put the centre away from home.

**Cause.** Exactly the asked circle was withheld. Only journeys that crossed its edge blurred that.

**Fix.** A phone withholds a wider circle round the middle of the centre's square in [a fixed grid](../private-areas.md). It is worked out at each start, so it covers stored areas too.

**Cost.** The radius grows by 360 m. A rider with five routes and an area of 300 m offers 62% of their roads, where it was 71%.

**What failed.** Nothing that was built.

**Test.** `tests/store/test_area_edges.py`, from `test_the_hole_is_the_same_wherever_in_its_square_the_centre_is` on.
