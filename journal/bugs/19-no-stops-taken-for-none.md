# 19. An expert or an hour with no `stops` was taken to have seen none

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** Two experts who said 48 s were pooled to 14. Hours of 191 and 177 s blended to 100. A rider
with four trips halved a route's red lights.

**Cause.** An expert shows no stops if it met none, but also if all its trips stopped or it has too few. Its
time was pooled as a moving time, with a share of 0, and at the box's weight.

**Fix.** Where its time lies between the others' two groups gives its share, with an allowance for a lone
trip. It holds another expert down only if it has the trips to judge. Toward an hour whose trips all stopped
it is the wait that fades, not the share. `held_between` then keeps each median between its sources.

**Cost.** A device that claims stops is believed more where the others have under 24 trips between them.

**What failed.** Letting any expert's stops excuse a rider with few trips made routes up to 21% too long with
four riders of six trips. Only an expert with 12 trips or more does so. Fading the wait toward every hour with
no stops raised the error of two-leg routes in Aarhus from 15.11 to 15.15%. Bug 186 has the figures for
routes there. Pooling there cuts the error by 6.3%,
against 5.5%.

**Test.** `tests/model/test_consensus.py::test_a_pooled_time_lies_between_the_experts_times` and the tests
beside it, `tests/model/test_routes.py::test_a_leg_between_two_hours_takes_a_time_between_theirs`.
`test_one_expert_cannot_dictate_a_road_through_its_stops` now bounds the mean trip on both sides, where it
bounded the delay: 60 s may be all moving or mostly waiting. The old bound is an expected failure of
[bug 560](560-one-expert-s-stops-dictate-a-route.md). Its scripts pass on an installed build.
