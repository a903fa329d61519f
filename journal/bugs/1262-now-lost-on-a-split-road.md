# 1262. A split road had no `now` from sensors that kept their ids

**Status:** partly fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Twelve vehicles took 240 s, and the trip said 44 s with no label.

**Cause.** A level was kept under the retired road's id, and that was withheld.

**Fix.** Its successors get it, scaled by length. A joined road adds up its parts, if they cover half of it. A split road's pieces get it only while it is 1.6 times from the box's usual time for them.

**Cost.** Such a level names no exit, and shares a jam out by length.

**What failed.** At first the pieces always had it. An independent test found that an ordinary day's share then overrode riders who knew that one half was far quicker.

**A milder jam** gave the pieces no `now`, and the next independent test got 42 s for 62, with no label. Only a keeper knows whether riders have timed the pieces.
So the box now sends such a level as a percentage of its published time, for this hour and the next, and the keeper scales its consensus by that. It is filed under a number that is no mode, so older volunteers pass over it.
No message has a new field. A piece costs up to eight entries where it had none.

**What is left.** The pieces have no `now` in an hour and weather that the box has not timed on two days, or in which a day of the week has its own figures. Nor does a mild jam show through a volunteer of 0.8.0.
With no usual time, the keeper of one piece has the same figures from a jam as from an ordinary day on which the other piece takes most of the time.

**Proof, for an hour with no usual time.** A road is split into halves, and its sensor reads 100 s. The box has no trip of this hour, and riders say that the first half takes 20 s.
In one city the second half usually takes 80 s, and all is as usual. In another it usually takes 20 s, and a jam has made each half take 50 s. If nobody has timed the second half, every device holds the same in both.
So the first half's `now` is the same in both, and is wrong in one. This does not cover a road all of whose pieces riders have timed, where a route could add them up.

**An attempt at days of the week,** on the real model with no network. Wednesday takes 1.5 times as long, and the box has learned that. Each cell is the piece's mean error on a Wednesday, over 100 draws.

| The percentage is of | Riders know Wednesdays: it is quiet, usual, jammed | They drive only on other days |
| --- | --- | --- |
| None is sent, as shipped | +50%, 0, -29% | 0, -33%, -52% |
| The box's time for that day | 0, 0, 0 | -33%, -33%, -33% |
| Its time for other days | +50%, +50%, +50% | 0, 0, 0 |

The box cannot know which days the riders know. The second row is better on the whole, but makes a right time wrong and calls it `now`, so it is not shipped.

**A second reader's verdict.** The proof holds for one piece, with no usual time and an untimed fellow. It leaves out a route over all the pieces, which takes 100 s in both cities, and pieces that riders have all timed.
It also leaves out an hour with one timed day, days of the week, and older volunteers. Nor does it show that the reply could not have a label. The bug stays open.

**Test.** `tests/now/test_levels.py::test_it_follows_roads_that_are_split_or_joined`. What is left is expected to fail in the test after it.
