# A second test of rides, hold-back and lost registers

Someone who wrote none of [the fixes for rides](misleading-rides.md), [unmarked journeys](hold-back.md), [ends](trip-ends.md) or [lost registers](bugs/922-lost-register-misses-phones.md)
ran the earlier scripts on an installed build, and then tried other ways into the same causes.

## The earlier scripts

Of 49, 43 passed, among them all six for misleading rides.

- Four could not run, for want of libfaketime or OSRM. So the export has still met no real router.
- One sends an unmarked journey and expects it on offer after 40 minutes. Such a journey now waits 2 hours, on purpose. It passes with the last leg marked as over.
- One looks for five places where a rider's knowledge begins round a private area, and found two. The wider area probably hides the rest.

## Other ways in

| Tried | How | Result |
| --- | --- | --- |
| Two copies of the service, restored to different times | Over HTTP in one process, and after the fix on real processes | [1760](bugs/1760-restored-copies-vouch-for-each-other.md), fixed. With only one restored, the other refills it. |
| Two apps that send unmarked legs by turns | A store, with a false clock | [1761](bugs/1761-joined-journeys-cannot-end.md), fixed |
| Bursts among live fixes | Made-up rides | [1762](bugs/1762-bursts-among-live-fixes.md), fixed |
| Six kinds of ramp, on maps for all modes and for cars | `map build` and `map match` | [1763](bugs/1763-ferry-without-its-queue.md) and [1767](bugs/1767-ramps-drawn-as-drives.md), fixed |
| Late bursts | Made-up rides | [1764](bugs/1764-late-batches.md), partly fixed |
| Waits at lights with poor fixes | Made-up rides, also on 0.8.0 | [1765](bugs/1765-waits-with-poor-fixes.md), partly fixed |
| A short stop on a service road | `map match` | [1766](bugs/1766-short-stop-on-the-line.md), partly fixed |
| A phone of 0.8.0 with a private area and 33 held legs, killed and upgraded | Real processes | All 214 legs stayed, and the 33 stayed held. One more road was withheld. |
| Its map built again with `--after`, and reloaded | The same, and now `tests/rides/test_rebuilt_map.py` | The same answers, and no ride was stored twice. |
| A log that grows through a jam, and `--closed` | Real processes | No leg came out early. Closing a log later starts the wait of 5 to 20 minutes from then. |
| Passing trips and errands, erased whole or in part, with restarts | 120 random lives of a store, of 40 steps | No end's leg counted, and no home's road showed. |
| `lab replay --hold-back` | 60 real processes, for 60 s | Every promise kept, and 99.99% good of 14,362. |

Two were only read. A bicycle with no `mode` counts as a car, which is a listed limit. Three short calls at a home that lies on a loop count as passing along its roads,
if the rider neither turns back nor leaves a gap. Those roads are then on offer, as they are for any detour.

## Bursts

A car takes 23 s a road, and its app has live fixes and bursts by turns. Each row is six rides, and counts the timed legs that were over a fifth out.

| A fix every | Stamped apart | Live and burst, in fixes | Before | After |
| ---: | ---: | --- | --- | --- |
| 0.5 s | 2 ms | 5 to 59, and 10 to 59 | 39 of 74 | 0 of 55 |
| 0.5 s | 2 ms | 100 and 60 | 48 of 72 | 0 of 36 |
| 0.2 s | 2 ms | 100 and 60 | 48 of 84 | 0 of 84 |
| 1 s | 50 ms | 100 and 60 | 6 of 54 | 0 of 48 |

Four such legs are left in 72 kinds of ride. All are with two fixes a second, stamps 50 ms apart, and live stamps that jitter by 0.4 s. The worst is 8 s out.
Kubička's held-out tracks keep their mismatch of 1.06, 1.29 and 0.80%, with 95% of their legs timed.
