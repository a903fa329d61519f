# 592. The checker took an opinion from far down a row for an outdated one

**Status:** fixed

**Found by:** the `surge` trigger in CI

**How it showed.** One reply in that run had `outdated_consensus`. Its figures came out with an offer that had been replaced 19 s before.

**Cause.** A trace showed that the keeper never held that opinion. It was swamped, and pooled the experts that it could reach, which were 12th
and 47th of 53 offers. Both had been asked within the last 2 s, and give the same figures by chance. The checker tried only the best 24.

**Fix.** Before it reports such a reply, it tries every offer that is not overdue. The run, its seed and its limits are as they were.

**Cost.** A reply in doubt takes time that grows with the cube of its context's offers. It was not timed.

**What failed.** Nothing.

**Test.** `tests/check/test_news.py::test_an_opinion_from_far_down_is_not_taken_for_an_old_one`, whose second case must still be reported.
