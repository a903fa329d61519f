# 211. The checker blamed a repeat that had joined a straggling ask

**Status:** fixed

**Found by:** the second reader of the checks, with schedule 20959

**How it showed.** The schedule failed with `unexplained_ask`, for one reply.

**Cause.** A question that was due in a burst of loss timed out, and its ask reached the expert 2 s later. A later
question joined that ask. The checker looked back only 1.8 s for another question.

**Fix.** A question about the zone also explains it if it was asked amid a fault in the last 3.2 s, timed out,
with no answer,
and was recorded by that expert.

**Cost.** None.

**What failed.** Nothing. The general allowance was left as it was.

**Test.** `tests/check/test_promises.py::test_an_ask_that_outlived_its_query_explains_a_young_repeat`.
