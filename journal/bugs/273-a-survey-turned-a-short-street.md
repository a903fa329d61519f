# 273. A survey gave a short street's two directions each other's trips

**Status:** fixed

**Found by:** the independent test of the map fixes, third pass

**How it showed.** A 12 m link across a divided avenue kept its id, junctions and length, and moved by 9 m. Its two
directions traded their times, 3.96 s and 39.1 s, with no warning. The fix of 261 caused it; 0.5.0 was right.

**Cause.** The roads at a street's ends show its direction, by their offsets from its midpoint. Once that midpoint
had moved, one end's offset fitted the other end, and this overruled the ids.

**Fix.** An end's road may have moved with the street or stayed. An end counts only if the other direction misses by
more than the street, or the map's landmarks, have moved.

**Cost.** Under new junction ids, a two-way street that is shorter than twice a survey's error is set aside.
In 1,500 random towns, 32 roads were taken for another before, and none is now. 9,056 were set aside, and 9,051 are.

**What failed.** Nothing else was tried.

**Test.** `tests/model/test_directions.py`.
