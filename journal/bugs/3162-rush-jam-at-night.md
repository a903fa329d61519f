# 3162. One commuter's jam was exported for the night

**Status:** fixed

**Found by:** an independent tester, with `model/rush_hour_jam_is_exported_for_the_night`

**How it showed.** One rider crawled along 11 roads at 07:00. The export for 03:30 had 146 rows under 25 km/h.

**Cause.** A coarse pace did not say which hours it came from. Beside any coarse answer, a busier hour's time was no longer only a ceiling.

**Fix.** A coarse answer says how busy the hours behind it are. In a quieter hour, a pace or another hour's answer adds at most 28% to the map's time. The slowest row is now 38 km/h.

**Cost.** A road that is truly slow at night is guessed too quick until somebody drives it then. Such a leg is `degraded`, as before. A phone of 0.9.0 does not tell its hours, so its paces count at any hour until it upgrades.

**What failed.** Capping wherever boxes had found the other hour a little busier was 0.1 points better on Porto. It would have cut a slow road's time between two ordinary hours, and was not kept.

**Test.** `test_a_jam_in_busy_hours_slows_neither_its_road_nor_like_ones_at_night` in `tests/model/test_coarse_routes.py`.
