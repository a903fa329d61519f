# 3156. Routes on coarse answers were too short

**Status:** fixed

**Found by:** an independent tester, with `user/route_on_coarse_answers_is_too_short`

**How it showed.** `arrive_by` was late on 35% of days in the script. With 18,000 of Porto's trips on phones, 22% of held-out routes outlasted `high_s`.

**Cause.** A coarse answer had no spread, and the asker assumed 0.2, where Porto's trips have 0.49. Any coarse answer also removed 70% of the allowance for a guess, even where nobody knew the hour's pace.

**Fix.** Each coarse answer publishes its spread, and keepers pool those. A leg's mean, its interval and what is left of that allowance follow the spread. See [the learned spread](../spread.md).

**Cost.** A refusal with coarse answers is four bytes longer. A reader times a trip a little more often. Where waits on different roads have nothing in common, the interval is too wide ([3382](3382-coarse-routes-too-wide.md)).

**What failed.** A fixed spread of 0.45 raised the errors on Aarhus by 1.5 to 3 points. The tester's 18,000 trips were not at hand, so the fix was not measured on them.

**Test.** `test_a_route_is_on_time_nine_days_in_ten_however_its_roads_trips_spread` in `tests/model/test_coarse_routes.py`.
