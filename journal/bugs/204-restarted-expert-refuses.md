# 204. A restarted expert refused half of its questions

**Status:** fixed

**Found by:** the independent test of routing's later fixes

**How it showed.** A box restarted, and stored trips that lowered its confidence. For 190 s, about 60% of replies
were good. 0.5.0 gave 100%.

**Cause.** The fix of bug 82 addresses a query's ask to one run. The earlier run's offer stayed first in the row,
so its asks were refused, and the query could not visit the device again.

**Fix.** An ask is addressed to the device's latest run that the keeper knows when it begins, from another entry or
from a refusal. Its copies keep that run, so none is a second visit.

**Cost.** A field of the wire. If the new run has no entry in the row, one ask is still refused.

**What failed.** Nothing.

**Test.** `tests/sim/test_after_restarts.py::test_a_box_that_restarts_with_a_lower_offer_is_asked_as_before`.
