# 25. Only the four most confident experts were heard

**Status:** fixed

**Since 0.6.0.** Cyclists who give their `mode` have their own contexts. A keeper hears a [pool](../pool.md) of 16 and the [newest](../news.md), whether they
deposit or are asked live. Three newer riders now dispute 6 or 40 who left, and ten cars dispute four cyclists (`tests/sim/test_panels.py`).

**Found by:** the independent test of the model

**How it showed.** Four riders who had left a road 45 days before silenced a box and three daily riders, and
three cyclists beat ten cars, both unlabelled.

**Cause.** The keeper weighed four opinions, and confidence rewards steadiness and fades slowly.

**Fix.** If one of the four is outvoted, or all are about a month old, the keeper hears all six experts, the
asker and itself. It does so too if its own or the asker's answer is newer than all four, by any idle period,
and lies outside their interval. Newer answers that contradict the first make it `disputed`, and so does half of
all who were heard. An answer that one opinion backs now gives the others one try.

**Cost.** A road's first question waits for the slowest of three opinions, for one round trip at most. Roads in
doubt wake two more phones.

**What failed.** With the wider hearing alone, the first question was still vouched for, since one cyclist
backed another before any car was heard.

**What is left.** Four steady cyclists fill every place and agree. No rule can tell which group is the traffic.
Four cyclists at 130 s and ten cars at 60 s give the same observations as four cars in a steady queue and ten
motorcycles that pass it, or ten cars that come earlier in the hour. To label the answer, the keeper would have
to hear less confident devices on every road, as the four show no sign of it.

Six riders who have left still hold back newer, less confident offers, where the keeper and the asker have no
answer. An offer carries only a confidence, so a keeper cannot pick out the newer ones, and hearing any fixed
number more is beaten by as many more who left. Giving offers an age was not tried.

**Test.** `tests/sim/test_panels.py`, where `test_four_cyclists_are_disputed_by_ten_cars` is expected to fail,
as the six are in `tests/known/test_model_limits.py`. `model/four_who_left_silence_the_rest` and
`model/three_cyclists` pass on an installed build.
