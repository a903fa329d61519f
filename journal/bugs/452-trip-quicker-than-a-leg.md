# 452. Between two hours, a trip took half as long as one of its own legs

**Status:** fixed

**Found by:** the independent test of the latest fixes

**How it showed.** Over a crossing and a light, an unlabelled trip took 73 s, and its first leg 143 s. No release fails that case.

**Cause.** With the fix of bug 450, a leg moved steadily across the gap between its quick and slow trips. A trip with
stops on several legs still added up their mixtures, and crossed the gap all at once.

**Fix.** That fix is undone, so bug 450 is open again.

**Cost.** That bug.

**What failed.** See bug 450.

**Test.** `tests/model/test_blending.py::test_a_trip_with_stops_on_two_legs_is_no_quicker_than_either`.
