# 1267. The queue for a withheld road slowed every turn

**Status:** partly fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Riders always queued to turn into a road that they hid. Straight on was vouched for at 297 s, for 120.

**Cause.** They named no exit, and such an expert is heard for any turn.

**Fix.** If that road is held up, to 1.5 times its free-flow time and 20 s more, the answer names the road itself as its exit. No route takes that one. If that leaves them out, and nobody is known to have taken the route's turn, it is labelled.

**Cost.** On such a road a reader can tell a withheld exit from none. It still cannot tell which. So a route into that very road may get others' time, with a label: 190 s for 367.

**What failed.** Naming it on every road would have shown that for all of a phone's hidden ends. At first a route had no label if others with no exit were left, so three old trips overruled the queue on the riders' own turn.

**Proof of what is left.** A road has two exits, L and R. Some riders take 200 s on it, and others, who name no exit, take 40 s. In one city the slow riders queue for L and withhold it. In another they queue for R and withhold that.
Promise 3 lets no answer show which road a rider withholds, so the answers are the same in both. A route into L truly takes 200 s in the first and 40 s in the second. No time is within a factor of two of both, so only a label can serve, and it has one.
This does not cover a road where other riders have named every exit but one. A keeper could then guess the withheld one, but its reply would tell every reader where those riders go.

**A second reader's verdict.** The two cities do give the same answers, and no one time suits both. The premise comes from the promise to keep a trip's ends, and not from promise 3's bound of twice chance, which naming one exit of two would not pass.
It leaves out a road whose other exits are all named. There, any reader can make the keeper's guess from the same published answers, so privacy does not forbid it. The bug stays open.

**Test.** `tests/model/test_turns.py::test_a_queue_for_a_withheld_road_is_not_taken_for_another_turns`, which also compares the two cities' answers. That route is expected to fail in `tests/known/test_model_limits.py`.
