# 25. Only the four most confident experts were heard

**Status:** partly fixed

**Found by:** the independent test of the model

**How it showed.** Four riders who had left a road 45 days before silenced a box and three daily riders, and
three cyclists beat ten cars, both unlabelled.

**Cause.** The keeper weighed four opinions, and confidence rewards steadiness and fades slowly.

**Fix.** If one of the four is outvoted, or all are about a month old, the keeper hears all six experts, the
asker and itself. Newer answers that contradict the first make it `disputed`, and so does half of all who were
heard. An answer that one opinion backs now gives the others one try. Still open: four steady cyclists fill
every place and agree. A device knows only times, and 14 km/h is also a car's pace in a jam, so nothing tells
them from traffic. Six riders who have left also hold back newer, less confident offers.

**Cost.** A road's first question waits for the slowest of three opinions, for one round trip at most. Roads
in doubt wake two more phones.

**What failed.** With the wider hearing alone, the first question was still vouched for, since one cyclist
backed another before any car was heard.

**Test.** `tests/sim/test_panels.py`, where `test_four_cyclists_are_disputed_by_ten_cars` is expected to fail.
`model/four_who_left_silence_the_rest` and `model/three_cyclists` pass on an installed build.
