# 550. With under 12 trips, a route with no lights had a `high_s` of three times its time

**Status:** limit

**Since 0.6.0.** On a map that marks its signals, `high_s` is under 1.3 times the time (`tests/model/test_told.py`). With no
marks, a few smooth trips are also what hidden lights give: each narrower rule below took routes over lights under 70%, as far as
17%.

**Found by:** the independent test of the clients

**How it showed.** A box knew 80 legs of 60 m from 11 trips, and said 444 to 1,383 s. Real trips took 398 to 501, and 0.5.0 said 430 to 585.

**Cause.** Since the fix of bug 80, each leg of few trips allowed for stops of its own, whatever the route's other legs showed.

**Fix.** None.

**Cost.** None.

**What failed.** Legs on which a sole expert's 6 to 11 trips show no delay were taken as evidence about each other. They shared the
allowance of ten legs, and of 20 more for each leg that shows a delay. That route then got 430 to 672 s, and none of about 500 cases
with stops fell below 70%. It was undone, since other routes then became far too narrow (545). Other rules failed sooner:

| Change | Result |
| --- | --- |
| Let legs of 3 to 5 trips count too | With three trips, 60 legs with a light on every fourth covered 17%, against 100% |
| Share the allowance of one leg | 12 legs where one pass in 20 stops covered 55%, against 87% |
| Of four legs | 40 short legs with a crossing on every eighth covered 58%, against 81% |
| Of two or three legs, and more by their length | 20 short legs with a crossing on every fourth covered 64 to 65%, against 79% |
| Judge a delay as a share of the leg's time | Ordinary short legs seemed delayed, and `high_s` stayed near 1,000 s or more |
| Halve the ordinary light | A sole rider's four trips over crossings covered 49%, and this route was still too wide |
| Count a long leg as one delay | 80 legs with a few ferries covered 69%, against 70% |

**Why it is hard.** A route of 12 known and 8 unknown legs, with ten trips, gets 103 to 383 s, where real trips take 98 to 126. A `count` of 6
may be six trips, and a lone stop is never published, so a few crossings often look just like none.

**Test.** `tests/model/test_smooth_routes.py`. Expected to fail there are its first test, and
`test_a_route_with_no_lights_has_a_high_end_near_its_time`.
