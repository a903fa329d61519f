# Buses and trams

## The problem

Tramline's boxes belong to a transit agency, yet `tram` was refused and no transit format went in. As a bus, 17% of the time on 20 real tram stretches was not stored.
With glue of its own, a study's box predicted Austin's buses worse than their timetable did: 13.1% against 11.4%.

## The choices

| For | Option | Verdict |
| --- | --- | --- |
| The feed | Inside the node | It would need protocol buffers and a timetable in every node, and a broken feed could stall questions. |
| | **A command beside the box, which calls `observe`** | Chosen. Ids make a repeat harmless, and what is unsent waits in a file. |
| Fixes | Through the matcher for rides | It must guess the way between fixes that are 1 km apart, though the timetable says it. |
| | **Along the trip's own course** | Chosen. The matcher lays each course on the roads once. |
| The map | Only hops between stops | A network has one map, and its drivers need roads. |
| | **Either** | Chosen. A course is a line with legs, whichever those are. |
| The timetable as a prior | Observations made from it | They would count as evidence, and be pooled with real ones. |
| | **A blend at the asker** | Chosen. The weights were set once, from the study's half and half, and not fitted. |
| Tracks | A further mode of the street | Most have no street, and a street's id and modes would change. |
| | **Segments of their own** | Chosen. Their bit in a road's traits is set for yes, so every old map reads as it did. |
| A tram's usual variance | A fifth number in the store | It would change the format. Trams share the buses'. |

## Austin

`bench.rides.buses`, one run each. A ride goes from one fix to a later one, so its true time is not interpolated. That is why the timetable's error is not the study's 11.4%.

| Learned from | Asked about | | Timetable | Hivewise | Within the interval |
| --- | --- | --- | ---: | ---: | ---: |
| 24 and 25 November | The 26th, 3,017 rides | The blend alone | 13.2% | 12.5% | 86% |
| 24 to 26 November | The 27th, 2,333 rides | With lateness | 12.6% | 10.9% | 89% |

Lateness was fitted on the 25th and 26th, to the timetable's errors. The 27th was asked once, after that. The two changes were not measured apart on it.

| Late by, s | Under -120 | To -60 | To 0 | To 60 | To 120 | To 240 | To 480 | More |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Median time over the timetable's, the 25th | 1.14 | 1.07 | 1.03 | 0.99 | 0.96 | 0.93 | 0.90 | 0.83 |
| The 26th | 1.16 | 1.06 | 1.02 | 0.99 | 0.94 | 0.91 | 0.88 | 0.82 |

So some of the gain needs no network at all. These are a holiday and a weekend, with one agency's drivers, and in a rush a late bus may only get later.
The aim of a fifth less error is missed. `now` was not tried, since it goes by the real clock.

## What failed

- **Tracks cut only where they meet.** Some were over a kilometre long, and a ride's first and last segments are not timed. Half of the time on Leipzig's 20 stretches was stored, and none on some. With a cut about every 150 m it is 86 to 99%, and every line matches.
- **Tracks compared with streets.** Built after a map of 0.8.0, 85 of Leipzig's streets gave their ids to the tracks that lie in them. The two are now compared apart.
