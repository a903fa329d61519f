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

**Test.** `tests/now/test_levels.py::test_it_follows_roads_that_are_split_or_joined`. What is left is expected to fail in the test after it.
