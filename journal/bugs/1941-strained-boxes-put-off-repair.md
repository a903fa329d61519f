# 1941. Boxes that stay strained put off the deposits that they need

**Status:** fixed

**Found by:** `python -m bench.triggers half-lost`, at `--busy 0.5`. It is a regression: 0.8.0 passes.

**How it showed.** Eight of 16 half-busy boxes die for good, so the rest are full. Three of the 21 zones lose all four keepers.

| Good, % | Before the loss | First 5 s | Last 15 s | Back at 95% |
| --- | ---: | ---: | ---: | --- |
| 0.8.0 | 100.0 | 32.9 | 98.4 | After 25 s |
| Now | 94.8 | 47.6 | 91.3 | Never |
| Now, but a strained hub names needy zones | 93.9 | 47.2 | 99.9 | After 41 s |

Promise 5's 90% in a stable period breaks too (`poor_stable_period`), and holds without the guard. The misses of the last 15 s are labelled. No answer is wrong, and no label is missing.

**Cause.** There are two.

- **It stays down** through the guard of [no added work](../no-added-work.md#deposits-that-overload-asks-for). A strained hub names no needy zones, and these hubs have no reason to stop being strained.
  0.8.0's phones sent 900 records in the first 9 s. Now they send 34, and then 2,000 between seconds 39 and 54, which takes two seconds down to 6% good. Taking out that guard alone ends it, as the last row shows.
- **It is down before the trigger** because phones send 450 records 3 to 6 s after the city is slowed, where 0.8.0's sent 28. Seconds 4 to 6 are then 77 to 93% good.
  No table is now whole before `init`, so every hub says that it is troubled, and that word lasts 4 s longer. The lab begins to play 2 s after `init`.
  In the first second 155 of 175 views so name needy zones, against none in 0.8.0, and phones send those again 4 s later. A hub should name none for trouble from before `init`.

**Fix.** A strained hub that has a quorum names the zones with no keeper present, and withholds only those whose keepers are merely troubled. It turns to one phone after another, and waits the less the fewer zones it has named.
A new hub names no zone for trouble in its first minute unless `init` has been called, nor for 10 s after `init`. Keepers hold what was deposited meanwhile, and serve it for three minutes.

Each row is one run, with devices 32.8 times slower than a core.

| Good, % | Before the loss | First 5 s | Last 15 s | Back at 95% |
| --- | ---: | ---: | ---: | --- |
| Name zones with no keeper, to 12 phones a second. Ignore trouble for 10 s after `init`. | 94.3 | 46.5 | 95.2 | Never |
| **To about 45 phones a second, and ignore trouble before `init` too** | 99.8 | 43.3 | 100.0 | After 19 s |

The wave between seconds 39 and 54 was not put off by the guard, as was first thought. Phones that had been told of needy zones before `init` sent them again 55 s later, as they do for any needy zone.

**Cost.** If all boxes are installed anew and nobody calls `init` or `ca lost`, running phones deposit again a minute after the boxes start, and not after 10 s.

**What failed.** Six spares, a waking phone that dials two at a time, no pinging for lossy paths and the old pause for renewals were each tried, alone and together. All stayed down, at 90 to 93%.
Those runs in which the calm boxes came out under 46% busy were up before the trigger, and those at 51% were not.

**Test.** `tests/deposits/test_needy_zones.py`, and the trigger.
