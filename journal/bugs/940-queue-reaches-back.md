# 940. A turn's queue that reaches back past one road is pooled over both turns

**Status:** partly fixed

**Found by:** the project's own tests

**How it showed.** A route that passed such a queue took 153 s for 120, with no label.

**Cause.** An exit looks one road ahead, so on the road before that, both kinds of rider name the same one.

**Fix.** A route is labelled if a road's time goes `by_turn`, and the roads just before it, however many, have experts who are `divided`, or stops with no cause on the map that add 15% to the route (`api/doubts.py`). Their time is still the pooled one.

**Cost.** The consensus has two more fields. On a map with no marks, a short route with a long light just before such a road is labelled needlessly.

**The attempt.** A second exit was tried on the real model and consensus, in the commit "Try a second exit, a second bit and comparing roads in pairs". It did not reach the store or the messages.
A road has two exits, and each of those has three. One turn's queue makes 40 s into 70. Each cell is the mean error over 200 draws, with one exit and then with two.

| The queue is for | 5 riders of 24 days, with one route each | With half of their trips going anywhere | 2 such riders of 9 days |
| --- | --- | --- | --- |
| The second turn | 8.7%, 1.7% | 9.4%, 2.2% | 10.6%, 5.8% |
| The first turn | 1.7%, 1.8% | 2.0%, 3.8% | 5.9%, 8.1% |

It mends a queue of two roads, but splits each turn's trips further, so a queue for the first turn is timed worse. A queue of three roads is as before.
It would also need a new format of the store, questions and answers, and would show readers three roads in a row of a rider's way. The route has its label already, so it is not shipped.

**Test.** `tests/model/test_turns.py`. The time is expected to fail in `tests/known/test_model_limits.py`.
