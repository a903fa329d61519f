# 3566. An evening's jam was exported for dawn on Sunday

**Status:** fixed

**Found by:** an independent tester, with `phones/evening_jam_is_exported_for_sunday_dawn`

**How it showed.** One rider crawled along 11 roads at 18:20 on weekdays. The export for 06:30 on Sunday gave that jam to them and to roads that nobody drove. 0.9.0 does so too.

**Cause.** The limit of [bug 3162](3162-rush-jam-at-night.md) holds in a quieter hour, and the rule of thumb has the same pace for both hours.

**Fix.** A weekend before 09:00 counts as night in judging whether a jam may be carried over. The slowest row is now 32 km/h. The usual pace of those hours is unchanged.

**Cost.** A road that is truly slow then is guessed too quick until somebody drives it then. Between other hours of the day a coarse pace still counts in full, and the leg is `degraded`. The effect on real data was not measured.

**What failed.** Changing only the coarse answers left one row at 7 km/h, which rested on another hour's answer.

**Test.** `test_a_weekday_s_jam_slows_no_road_at_dawn_on_sunday` in `tests/model/test_coarse_routes.py`.
