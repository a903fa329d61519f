# 550. With under 12 trips, a route with no lights had a `high_s` of three times its time

**Status:** partly fixed

**Found by:** the independent test of the clients

**How it showed.** A box knew 80 legs of 60 m from 11 trips, and said 444 to 1,383 s. Real trips took 398 to 501, and 0.5.0 said 430 to 585.

**Cause.** Since the fix of bug 80, each leg of few trips allowed for stops of its own, whatever the route's other legs showed.

**Fix.** Legs on which a sole expert's 6 to 11 trips show no delay count as evidence about each other. They share the allowance of
ten legs, and of 20 more for each leg that shows a delay. docs/model.md has the rule. That route now gets 430 to 672 s. On three other
seeds its `high_s` is 612, 644 and 850 s.

**Cost.** It was measured in the model, before and after, on seeds that were not used in fitting. Routes had 20 to 80 legs, with lights,
crossings or ferries on every road or on as few as one in 100. None of about 500 such cases fell below 70%, or fell by over half a point if
it was below already. The benchmark's generated city covers what it did.

Smooth routes of short legs cover 81 to 88%, against 75 to 81%, since `low_s` is raised less. The old width also caught some days on
which a whole route is jammed (502). Of 20 such cases, 11 now cover more, and six cover 1 to 6 points less: 40% against 46% is the largest fall.

**What failed.**

| Change | Result |
| --- | --- |
| Let legs of 3 to 5 trips count too | With three trips, 60 legs with a light on every fourth covered 17%, against 100% |
| Share the allowance of one leg | 12 legs where one pass in 20 stops covered 55%, against 87% |
| Of four legs | 40 short legs with a crossing on every eighth covered 58%, against 81% |
| Of two or three legs, and more by their length | 20 short legs with a crossing on every fourth covered 64 to 65%, against 79% |
| Judge a delay as a share of the leg's time | Ordinary short legs seemed delayed, and `high_s` stayed near 1,000 s or more |
| Count a long leg as one delay | 80 legs with a few ferries covered 69%, against 70% |

**What is left.** A route of 12 known and 8 unknown legs, with ten trips, gets 102 to 349 s, where real trips take 98 to 126. A `count` of 6
may be six trips, and a lone stop is never published, so a few crossings often look just like none. Legs with a `count` of 3 keep their
whole allowance, and so do routes on which a few legs stop or are long.

**Test.** `tests/model/test_smooth_routes.py`. What is left is expected to fail there:
`test_a_route_with_no_lights_has_a_high_end_near_its_time`.
