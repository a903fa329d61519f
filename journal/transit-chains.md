# A bus is timed along a chain of clear fixes

## The problem

`feed` placed each fix alone, and kept one time for each stop. So rests, spurs and detours were stored as travel time, and `arrivals` inherited all three
(bugs [3171](bugs/3171-rest-is-stored-as-travel-time.md), [3172](bugs/3172-arrivals-count-a-rest-that-is-over.md), [3173](bugs/3173-spur-is-timed-far-too-fast.md) and [3180](bugs/3180-detour-is-stored-as-the-roads-time.md)).

## The choices

Only the chosen options were run, but for the last table's second row.

| For | Option | Verdict |
| --- | --- | --- |
| A rest | Take the standing time out | Fixes do not say when it began or ended, so up to half of the hop's time would be the timetable's own. |
| | **End the chain, as at a trip's ends** | Chosen. It costs the hops on both sides. |
| A wait of one minute | A rest | A timetable in whole minutes may have one at every stop, and nothing would be timed. |
| | **Part of the next hop** | Chosen. |
| A fix on two passes | End the chain | No hop at the turn of a spur would ever be timed. |
| | **Pass it over** | Chosen. The clear fixes on both sides still bound the time. |
| The stop that the feed names | Believe it | A feed that is stuck, or one stop behind, would move the bus. |
| | **Weigh it among the passes** | Chosen. |
| Rows that 0.9.0 fed | Ask the store for them | Added later, since the old ids alone [doubled rows](bugs/3560-files-of-090-are-doubled.md). |
| | **Keep the old ids for the time before the upgrade** | Chosen. The feeds' files say when that was. |

## What it does

On 300 made-up lines with spurs, rests and detours, every stored time was within a fifth of the truth. Of the 72 cases that the tests keep, 0.9.0 fails 69.

Austin's timetable has no shapes, departure times or named stops, so it shows only that nothing was lost. `bench.rides.buses`, one run each, with the 24th and 25th as holidays, and the same 2,333 rides:

| | Rows stored | Refused | Mean error | Median error | Within the interval |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 196,546 | 0 | 10.9% | 7.9% | 89.3% |
| One id for each leg of a run | 192,732 | 341 | 10.9% | 7.9% | 89.5% |
| With an id for each time that it is driven | 192,980 | 93 | 10.9% | 7.9% | 89.5% |
