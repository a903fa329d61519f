# 210. One device counts twice in a consensus

**Status:** open

**Found by:** `lab check`, once it pooled the recorded offers itself

**How it showed.** In 7 of 1,274 schedules, 22 replies had a `consensus` that no set of recorded offers gives. In the four that were
traced, one device's answer was pooled twice. So `experts` is one too high, and that answer has two votes against a dispute.

**Cause.** A keeper knows the answer that came with a query by its alias. It takes the same device for a second expert where
the alias differs: a volunteer whose offers from before a wipe are still held, or an asker whose map has other zones.

**Fix.** None yet.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/known/test_pooled_twice.py` is expected to fail. For another map, `python -m bench.schedules 20187 --keep runs`
lists the reply under `unchecked` in its report.
