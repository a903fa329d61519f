# 851. In autumn's repeated hour, a ride with no offsets got wrong legs

**Status:** fixed

**Found by:** the independent test of rides

**How it showed.** Across the change of the clocks, one ride had 61 legs for 30 roads, and another stored 16 of 28.

**Cause.** Every time in that hour was read as its first round, and the fixes were then sorted.

**Fix.** The fixes after the clock's one step back are of the second round. With no such step, all are of the round that is nearer to the rest of the ride.

**Cost.** Such a ride is refused, with the cause, if its fixes are in no order. `map match` knows no zone, so it still needs offsets there.

**Test.** `tests/rides/test_riding.py`
