# 577. A rider's own stand-in lost to a poorer one, and was missing after a box's restart

**Status:** fixed

**Found by:** the independent test of the last fixes

**How it showed.** A rider who knew five roads at 08:00 in clear weather planned them in the rain. Another phone got 797 s.
The rider got 348 s if somebody knew them on weekend nights, and the map's 363 s just after the box restarted.

**Cause.** The fix of 495 added the device's own `nearby` only to an `unknown` that had none.

**Fix.** It is added beside `unknown`, `catching_up` and `expert_lost`, as keepers do, unless the network's is at least as near. What 495 leaves open stays open.

**Cost.** Each such refusal takes one pass over the road's slots. No packet changes.

**What failed.** Nothing.

**Test.** `tests/client/test_own_nearby.py::test_the_nearer_of_its_own_and_the_network_s_stands_in`.
