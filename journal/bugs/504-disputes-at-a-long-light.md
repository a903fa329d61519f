# 504. Honest riders at a long light were disputed twice as often as in 0.5.0

**Status:** fixed

**Found by:** the independent test of the last fixes

**How it showed.** Eight riders had four trips on each of 200 roads of 20 s, where half of all trips wait 70 to 110 s.
In a calm network, 18 replies were `disputed`, against 9 in 0.5.0.

**Cause.** The label of bug 472 needs a second expert who bears the reply out. It took the word of one who was unsure, and had met green by luck.

**Fix.** Both must be sure, unless no expert is. Now 10 replies are `disputed`. The vans of bug 472's sweep are labelled as often as before.

**Cost.** In that sweep, with 4 to 20 riders of 3 to 5 trips, roads that are wrong with no label go from 8.55 to 8.56%.

Where this light is red one or two times in three, 10% are still disputed in the model alone, against 7 to 8% without the label. That is part of bug 245.

**What failed.** Counting the two riders' errors in full removed no label here, nor did passing over an unsure rider only if it stays in the consensus.
Nine standard errors in place of 5.5 left up to 8 points more of the vans' roads wrong with no label. Always asking that both be sure gave 6 disputes. But where
nobody is sure, a consensus of four times the reply then had no label.

**Test.** `tests/model/test_few_uneven_trips.py`: `test_an_unsure_rider_who_also_met_green_at_a_long_light_causes_no_dispute` and the one after it.
The finder's script passes on an installed build.
