# 3583. Riders who always turn outvoted the doubt of one who goes straight on

**Status:** fixed

**Found by:** an independent tester, with `phones/market_queue_slows_a_rider_who_does_both`

**How it showed.** Straight on took 70 s. On 9 of 40 roads it was given the 190 s of a Wednesday's queue for the turn, with no label.

**Cause.** The one rider who took both exits did doubt that day ([3158](3158-market-queue-slows-straight-on.md)). But a label needed a third of the experts, and three of the four had never gone straight on.

**Fix.** A third of those who took the exit that is asked about is enough too.

**Cost.** On the first 1,000 roads of `python -m bench.model.mixes`:

| Effects on a road | 0 | 1 | 2 | 3 |
| --- | ---: | ---: | ---: | ---: |
| Wrong before | 0 | 0.22% | 0.78% | 3.05% |
| Wrong now | 0 | 0.16% | 0.78% | 2.77% |
| Right but labelled before | 0 | 11.2% | 25.8% | 32.1% |
| Right but labelled now | 0 | 11.5% | 25.8% | 32.5% |

**Test.** `test_riders_who_always_turn_do_not_outvote_the_doubt_of_one_who_goes_straight_on` in `tests/model/test_mixes.py`.
