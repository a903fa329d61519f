# 2122. A phone of 0.8.0 gave the usual days' time on a market day

**Status:** fixed

**Found by:** the list of the manual's limits

**How it showed.** Its `seconds` was 60 where the day takes 150, with no label. Only its `consensus` was the day's.

**Cause.** The asker picked the day's figures from the answer, and 0.8.0 does not know of them.

**Fix.** The keeper puts the figures for the question's date first. The lab records such an answer as the one that it was made from, and still finds one that is forged.

**Cost.** No label and no byte. To label it instead would have labelled a right consensus.

**Test.** `tests/sim/test_weekdays.py::test_the_keeper_itself_gives_the_days_time_or_a_label`.
