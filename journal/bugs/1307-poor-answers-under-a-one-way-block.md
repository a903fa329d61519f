# 1307. Under a long one-way block, too few live experts are reached

**Status:** fixed

**Found by:** the random schedules, with `24126 --most-boxes 40 --deposit-s 0`

**How it showed.** Seventeen of 41 boxes could send nothing to the rest or to any phone, for 72 s, and all devices were asked live. Only 88.2% of that stable period's answers were near the best. No label was missing.

**Cause.** One box, added just before, was outside the block, and alone joined the two groups. A question for a zone whose keepers were all in one group went there through that box. The keeper's only way
to an expert in the other group was back through it, which would be a loop. A keeper could name an expert for an earlier hub to ask, but only if that hub was the expert's own home.

**Fix.** It also names one whose only way is through a hub that the question has passed, with the home to ask at, and leaves the hops for that. On the reply's way back, the first hub
with a link to that home asks. The entry takes both names out. The 31 misses from 296 s to 353 s of that schedule are now none.

**Cost.** One byte in each reply. Such an answer keeps its label, since no keeper has weighed it, and has no consensus.

**What failed.** At first the name went only with the reason `expert_lost`. With few hops, those that were left for it kept the keeper from asking the runner-up. The reason was then `hop_limit`, and
nobody was asked. It now goes with both.

**Test.** `tests/deposits/test_live.py::test_the_only_box_that_joins_keepers_to_an_expert_asks_it_for_them`
