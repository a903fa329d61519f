# 1941. Boxes that stay strained put off the deposits that they need

**Status:** open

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

**Fix.** None yet. Without the guard a brief slowdown keeps a large network down, so it cannot simply go. A strained hub should probably name the zones that have no keeper present, one phone after another, and withhold only those that it merely doubts.

**What failed.** Six spares, a waking phone that dials two at a time, no pinging for lossy paths and the old pause for renewals were each tried, alone and together. All stayed down, at 90 to 93%.
Those runs in which the calm boxes came out under 46% busy were up before the trigger, and those at 51% were not.

**Test.** `bench.triggers` expects just these failures of that run, and fails if it goes otherwise. It puts no floor under that run's share, so a worse collapse there would pass.
