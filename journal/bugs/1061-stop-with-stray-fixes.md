# 1061. A stop with stray fixes was stored as travel time

**Status:** partly fixed

**Found by:** the third independent test of the clients

**How it showed.** A stop of 8 minutes had one minute of fixes at a cell tower. It was not hidden, and a road of 40 s was answered as 520 s.

**Cause.** The search for a stop ended at the first spell that lay far away, and one fix split a long gap into two short ones.

**Fix.** Stops are also sought with such excursions put back. Sparse fixes that keep doubling back for 5 minutes are a stop too. With fixes 100 m out, that found 97 and 93 of 100 stops of 7 minutes, at 15 and 30 s apart, against 35 and 5.
The fixes are now first thinned to one in 14 s, so dense ones are judged too, and five turns back suffice. Of 1,600 made-up stops with errors of 10 to 100 m, 32 are missed, against 70.

**Cost.** Porto's 1,000 trips have about 62 stops, against 59.

**What failed.** At first a brief stray could itself be taken for the place that the rider had left. Two of them to one tower then moved all the true fixes between, which an independent test found. An excursion must now keep to a few places, and can only add stops.
Four turns back found 8 more of those stops, but took nearly twice as many [jams](1261-poor-jam-taken-for-a-stop.md) for stops.

**Test.** `tests/rides/test_matching.py`. The rest is expected to fail in `tests/known/test_wrong_matches.py`.
