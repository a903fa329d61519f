# 89. The documents disagreed with each other and with the product

**Status:** fixed

**Found by:** the independent list of the promises

**How it showed.** It named 21 disagreements, and figures that were of earlier builds.

**Cause.** Pages were changed one at a time, and the figures were not measured again.

**Fix.** The pages now agree on `made_up_trips`, `age_ms`, the label of a rider's own answer, a segment that
is off the map, a phone's `revoked.pem`, who can resolve aliases, restarts by hand, the order of an upgrade,
Python's versions, how long labels last, and what the checker judges. Where the product falls short of a
promise, docs/limits.md has an open bug, and the promise stands.

**Cost.** None.

**What failed.** The figures for speed, faults and scale stayed those of 0.5.0 throughout 0.6.0. For 0.7.0 each was measured again
or dropped, and the pages say what was not measured.

**Test.** `tests/test_docs.py::test_the_figures_are_of_this_release`.
