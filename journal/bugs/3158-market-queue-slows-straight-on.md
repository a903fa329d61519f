# 3158. A market day's queue for one turn was given to those who go straight on

**Status:** fixed

**Found by:** an independent tester, with `model/market_queue_slows_straight_on`

**How it showed.** Going straight on took 70 s. On Wednesdays it was given 193 s, with no label.

**Cause.** Turns were worked out from the usual days alone, and a day's figures were served under that list of turns.

**Fix.** The device checks each day's latest dates by each exit against what they would be given, and doubts the day. It also doubts a day whose trips mostly took a turn that the usual days do not name.

**Cost.** The day is labelled for every exit. [The check of the result](../checked-result.md) has the labels that it costs.

**What failed.** Figures for a day and a turn together would give trips away, so they were not built.

**Test.** `test_a_market_days_queue_for_one_turn_is_not_given_to_those_who_go_straight_on` and `test_few_answers_are_wrong_and_few_on_plain_roads_are_labelled` in `tests/model/test_mixes.py`.
