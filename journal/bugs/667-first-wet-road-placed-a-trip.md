# 667. The first wet road placed a trip

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** A reader who knew when the rain began placed 5 of 5 trips within 35 s.

**Cause.** The secret shift moved only the hour.

**Fix.** A leg takes the weather that its journey had at the shifted time. See [one definition of a journey](../one-journey.md).

**Cost.** Up to 10 minutes of a journey that meets a change of weather count for the weather on the other side of it.

**What failed.** The first version shifted any three legs that joined. Scattered rows on neighbouring roads do so by chance, and 5 of 200 contexts of a load test lost an observation. Legs with no name must now mostly follow each other without a gap.

**Test.** `tests/store/test_trip_ends.py`, and the third reader of `bench.privacy.marks`
