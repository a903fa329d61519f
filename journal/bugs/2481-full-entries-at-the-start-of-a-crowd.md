# 2481. An entry that begins full refuses questions until its phones have moved

**Status:** open

**Found by:** `python -m bench.failures meltdown herding`, on five seeds

**How it showed.** With one road drawing half of the questions, 95 to 98% of answers are good over 12 s, where the aim is 99%. With no volunteers 90 to 92% are, where the aim is 95%.
In a run that was followed by the second, 81, 85 and 93% were good in the first three, and at least 98.3% in each after that. With skewed homes three seeds of five had 99.6%, where the aim is 99.9%.

**Cause.** A box at rest has no load, so nothing shows that it has more phones than it could serve. When they all begin to ask it refuses the surplus, and hands them over at their next check-ins, which takes
about 3 s. A refusal as busy draws no second try, since that would add work. Boxes began with up to 13 times the mean number of phones, mostly through [bug 2482](2482-phones-stay-with-the-seeds.md).

**What may mend it.** Advice allows each box ten phones over its share, which is twice the mean in this world. That slack could follow the box's capacity.

**Test.** `tests/known/test_herding.py`. The gates report the miss. Meltdown's fails below 99.5%, and herding's below 94%, or 89% with no volunteers.
