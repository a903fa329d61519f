# 3123. Over TCP at 64 kbit/s nothing arrives, and an erase never gets out

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `clients/erase_never_gets_out_over_slow_tcp`

**How it showed.** After 90 s and 800 kB, none of 150 zones was deposited, and an erased answer was served with no label.

**Cause.** The link's own queue was over 1.5 s, so the box dropped each packet as late. The link sent them all again, and so the queue never drained.

**Fix.** A packet is judged late against the last one, and not the quickest. A queued chunk is not taken for lost, and a link is given [about a second's worth](../slow-uplinks.md).

**Cost.** A packet that has queued for up to 8 s is now taken, as it is over UDP.

**Test.** `tests/deposits/test_narrow_links.py`, and `tests/fleet/test_fallback.py`.
