# 3166. A day's answer was one trip from a turn's

**Status:** fixed

**Found by:** an independent tester, with `model/market_day_answer_moves_by_one_trip`

**How it showed.** A turn had figures from three Wednesdays, and then Wednesday from those and one more.

**Cause.** Each figure was held a step from earlier ones of its own kind only. On 400 made-up roads, 122 had two figures that were one or two trips apart, most often the whole and then a turn.

**Fix.** A cell keeps the trips behind up to eight earlier figures. A turn or a day waits until it is a step from those, and from all figures of the last step. That leaves 4 of the 400 roads ([3381](3381-turn-returns-near-old-figures.md)).

**Cost.** Such a turn or day waits for one or two more trips, and is labelled meanwhile if it is far off. A cell with turns or days apart is usually up to 800 bytes larger.

**What failed.** Comparing only days with the last step's turns left 122 roads, since a turn's figures may be published long after its trips were taken.

**Test.** `test_a_days_figures_are_a_step_from_an_earlier_turns` and `test_no_two_figures_of_days_turns_or_the_whole_differ_by_one_or_two_trips` in `tests/model/test_mixes.py`.
