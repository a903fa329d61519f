# 2323. A road with a lone leg is withheld over 1,000 m from any trip

**Status:** open

**Found by:** `lab generate storm --devices 100 --rate 100 --seconds 40 --seed 2`, simulated with `--hold-back`

**How it showed.** `lab check` counted 69 of `late_offer`, all on two roads of two phones. 0.8.0 has 73 violations of the same promise there.

**Cause.** No offer is late: those roads are never offered. A phone takes a lone leg for a trip's real end if the rider could have driven the gap in 15 minutes, [as through a tunnel](39-home-road-published.md). It then withholds that road, however far away it is.
This world's phones hand over scattered legs, and some fall that close to a trip by chance. The checker allows only 1,000 m round the ends of joined legs, as the promise says.

**Fix.** None, since two promises conflict. A phone cannot tell such a leg from a home road beyond a tunnel, so to offer it would bring back bug 39.
The promise could count such a leg as an end. A checker that does was tried: it finds none of the 69, and still catches a phone that hides a leg across a longer gap, or one that nobody could drive. It judges 75 observations of that run where today's judges 206, and as many as today's in `churn` and `rush-hour`. It is left out while the promise stands.

**Test.** `tests/known/test_lone_legs.py` is expected to fail.
