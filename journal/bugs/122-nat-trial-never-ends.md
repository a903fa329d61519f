# 122. An expert with one home does not learn its NAT while it is asked often

**Status:** fixed

**Found by:** the independent test of a cluster under load, second pass

**How it showed.** Behind NATs of 15 s, a third of the answers were missed once the questions grew rarer.

**Cause.** Any packet to the trial's home voids the trial, so the phone goes on with periods that it has not
tried.

**Fix.** A phone that has passed no trial ends one that other packets have spoilt, and uses the shortest period. A home heeds the latest
request for a call, and not the first. The independent test of that fix still found 4 to 9% of asks missed, so there are two more rules.
The phone tries again only once a home has been quiet for as long as a trial takes. And it then tries 18 s before 28 s, since a trial
leaves it out of reach for as long as the period exceeds its NAT's memory.

Asks missed by 30 simulated experts with one home, in their first ten minutes:

| NAT | Asks come | Asks | Before | The wait alone | 18 s first alone | Both |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 15 s | every 17 to 23 s | 1,026 | 67 | 3 | 27 | 3 |
| 15 s | every 27 to 33 s | 749 | 85 | 51 | 48 | 35 |
| 15 s | every 57 to 63 s | 467 | 1 | 30 | 1 | 22 |
| 15 s | at random, every 20 s | 1,006 | 48 | 38 | 22 | 17 |
| 15 s | at random, every 60 s | 466 | 13 | 12 | 5 | 7 |
| 20 s | at random, every 20 s | 1,006 | 15 | 20 | 15 | 12 |
| 20 s | at random, every 60 s | 466 | 2 | 4 | 5 | 7 |

What is left is the price of a trial that fails, about one ask for each phone on each network. The wait moves the trial, so at some
rhythms it meets an ask that it did not before. Only never trying would avoid it, with every idle expert sending every 13 s.

**Cost.** Such a phone sends every 13 s until it has had the quiet for a trial, and takes one more trial to come to 28 s.

**What failed.** Nothing.

**Test.** `tests/routing/test_forgetful_nats.py`, and in `tests/routing/test_real_phones.py`: `test_an_expert_that_is_asked_often_learns_its_nat_too` and
`test_an_expert_misses_few_asks_as_they_grow_rarer_and_then_learns_its_nat`. `tests/known/test_nat_trials.py` is expected to fail.

A second reader found the moved test as strict as before.

**With [deposits](../deposits.md).** There are no trials now. Nobody needs to reach a depositing phone, and a live one checks in every 8.5 s.
The story that was expected to fail is `test_an_expert_that_is_asked_every_30_s_misses_no_ask`.
