# 3157. One newcomer hid a market day that a veteran knew

**Status:** fixed

**Found by:** an independent tester, with `model/newcomer_hides_a_known_market_day`

**How it showed.** All 15 Wednesday trips took 200 s. The consensus was 88 s, with no label.

**Cause.** A rider with too few weeks shows the market as stops. The vote then took the veteran's Wednesdays for luck at a light, and the label asked the same vote.

**Fix.** Beside an expert who tells the days apart, a rider whose stops would explain that day's time is left out. The reply is labelled if the consensus is 35% from all who know the day, with no excuse for others' stops.

**Cost.** [The check of the result](../checked-result.md) has the labels that it costs.

**What failed.** Nothing.

**Test.** `test_a_newcomer_who_shows_the_market_as_stops_does_not_hide_it` in `tests/model/test_weekdays.py`.
