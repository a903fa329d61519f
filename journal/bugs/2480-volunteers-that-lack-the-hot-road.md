# 2480. Volunteers can lack the hot road that they were appointed for

**Status:** open

**Found by:** the simulated world `hot-road-shared` of `bench.ablations`, seed 5521, 12 s

**How it showed.** 84.5% of answers were good, and as few in the last second as in the first. Of 2,395 questions about the hot road that went to volunteers after second 5,
2,389 were passed on to a keeper, which refused 973 as busy. The keepers stayed at 140 to 250% of their capacity. In a 6 s world of the same seed the volunteers did serve it.

**Cause.** Not traced. Five phones have equal deposits for the road, and no live device offers it. Whether earlier builds have the fault was not measured.

Learning does little against it. A volunteer that relays loses its value for about 3 s, but each phone has a dozen others to try, and a refusal lowers a value by only a quarter.

**Test.** `tests/known/test_herding.py`
