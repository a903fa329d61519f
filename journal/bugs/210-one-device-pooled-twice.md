# 210. One device counted twice in a consensus

**Status:** fixed

**Found by:** `lab check`, once it pooled the recorded offers itself

**How it showed.** In 7 of 1,274 schedules, 22 replies had a `consensus` that no set of recorded offers gives. In the four that were
traced, one device's answer was pooled twice. So `experts` is one too high, and that answer has two votes against a dispute.

**Cause.** A keeper knows the answer that came with a query by its alias. It takes the same device for a second expert where
the alias differs: a volunteer whose offers from before a wipe are still held, or an asker whose map has other zones.

**Fix.** An answer is left out if the panel has one with the same version and figures, from the same alias or from the query. A version is a keyed
hash, so no other device gives the same.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/sim/test_pooled_once.py`. For another map, `python -m bench.schedules 20187 --keep runs` now lists nothing under `unchecked`.
