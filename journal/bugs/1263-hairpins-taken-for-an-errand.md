# 1263. Slow traffic round hairpins was taken for an errand

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Only the jammed days' legs were dropped, so `high_s` was 247 s for a true 895.

**Cause.** [Our rule for errands](715-errand-was-travel-time.md) took any return to within 60 m at a walking pace.

**Fix.** An errand must also be slower than the ride, both before it and after, by time or by distance.

**Cost.** A jam that begins and ends at one spot still looks like an errand. An errand straight out of a crawl is missed, unless the rider stands for 5 minutes.

**What failed.** By time alone, a red light 100 m on hid an errand, as an independent test found.

**Test.** `tests/rides/test_matching.py`
