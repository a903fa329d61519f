# 1262. A split road had no `now` from sensors that kept their ids

**Status:** partly fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Twelve vehicles took 240 s, and the trip said 44 s with no label.

**Cause.** A level was kept under the retired road's id, and that was withheld.

**Fix.** Its successors get it, scaled by length. A joined road adds up its parts, if they cover half of it. A split road's pieces get it only while it is 1.6 times from the box's usual time for them.

**Cost.** Such a level names no exit, and shares a jam out by length.

**What failed.** At first the pieces always had it. An independent test found that an ordinary day's share then overrode riders who knew that one half was far quicker.

**What is left.** A milder jam gives the pieces no `now`, and nor does any in an hour of which the box knows nothing. The next independent test got 42 s for 62, with no label.
The box cannot mend that, since only a keeper knows whether riders have timed the pieces. It could send its usual time with the level, and the keeper scale its consensus by their ratio.
But a volunteer of 0.7.0 would drop that field, and serve the share that overrode the riders. That was not built.

**Test.** `tests/now/test_levels.py::test_it_follows_roads_that_are_split_or_joined`, in which the mild jam is expected to fail.
