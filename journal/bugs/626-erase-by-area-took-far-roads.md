# 626. An erase by area destroyed trips kilometres away

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** A circle of 100 m took a winding road 1 km away. With an apps' map of another origin, it took a split road 6.7 km away.

**Cause.** A road was all that its midpoint and half its length could reach, though the map had its line. Retired roads were tested in the network's coordinates against the apps' circle.

**Fix.** An area is carried onto the network's map once, and an erase goes by lines. The store keeps each road's line, since a map drops a retired road's. A road in doubt stays, and the reply names it. See [the design](../rows-alone.md).

**Cost.** The first start rewrites each road's row. With one trip on each of Andorra's 2,686 car roads, the store grows from 3.53 to 3.61 MB. A circle that no line crosses is refused, with the distance to the nearest.

**What failed.** After Andorra's edition of 2020, 10 circles of 200 still took a road over 500 m away, as a part of a joined road that they crossed. Such a part is now spared if its own line is clear.

**Test.** `tests/store/test_winding.py`
