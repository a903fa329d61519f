# 1273. A long errand on foot was stored as driving

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** A walk that reached over 500 m from the parked car gave 140 s for 200 m, and the stop was not hidden.

**Cause.** An errand was sought only within 500 m.

**Fix.** It is sought within 3 km, now that [slow traffic](1263-hairpins-taken-for-an-errand.md) is told from one.

**Cost.** More work for a ride that crawls for kilometres.

**Test.** `tests/rides/test_matching.py`
