# 261. A street whose two junctions traded ids got the other direction's time

**Status:** partly fixed

**Found by:** the independent test of the last routing and map fixes

**How it showed.** An avenue's junctions were numbered from its other end, and its roads kept their ids. For its
middle block an old-map van gave the other direction's time, with no label. 0.5.0 answered rightly.

**Cause.** The fix of bug 194 believed the junctions' ids, even against the road's own id.

**Fix.** Where the two disagree about the direction, the roads at the street's ends decide.

**Cost.** None.

**What failed.** Stored trips still change direction when their node takes such a map, as in 0.5.0. A store does
not keep the roads beside its own, and no fix was tried.

**Test.** `tests/sim/test_other_maps.py::test_a_street_whose_junctions_trade_ids_keeps_its_direction`. The test
after it is expected to fail.
Its script still fails, on the stored trips alone.
