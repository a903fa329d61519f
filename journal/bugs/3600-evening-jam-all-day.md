# 3600. A jam beside the rush was given to every hour of the day

**Status:** fixed

**Found by:** an independent tester, with `phones/evening_jam_is_exported_for_sunday_dawn`

**How it showed.** After [bug 3566](3566-evening-jam-at-sunday-dawn.md), a jam at 18:20 on weekdays still counted in full at noon on Sunday, and at 06:30 on Monday.

**Cause.** Whether a jam may be carried over went by the usual pace, which has only four hours of rush.

**Fix.** It goes by three bands of hours, and the rush takes in those from 09:00, 15:00 and 18:00. The usual paces are unchanged.

**Cost.** A jam at 08:20 now counts in full in those three hours. No label changes, since such legs are all `degraded`. A jam still counts throughout its band ([bug 3603](3603-jam-counts-throughout-its-band.md)).
These mean errors are with no network, on the data of [the spread](../spread.md). Aarhus's first figures are also from before the fix of bug 3566.

| | Before | Now |
| --- | ---: | ---: |
| Porto, five boxes | 18.1% | 17.9% |
| Porto, 20 phones | 21.7% | 21.7% |
| Porto, unseen hours, boxes | 22.0% | 21.5% |
| Porto, unseen hours, phones | 23.2% | 23.0% |
| Aarhus, 5% of rows on 30 phones | 14.5% | 14.5% |
| Aarhus, all rows on five boxes | 12.2% | 12.1% |

No other error of those runs rose, and the share of Porto's routes that outlast `high_s` moved by at most 0.5 points.

**What failed.** With the night from 23:00, a jam at 22:20 left the small hours alone. But an answer for 22:00 then no longer stood in for 23:00, which a test caught, and a jam at noon counted at 22:20. More bands were considered and not built, since each tells more of when a rider travels.

**Test.** `test_nor_does_one_beside_the_rush_slow_quieter_hours` in `tests/model/test_coarse_routes.py`.
