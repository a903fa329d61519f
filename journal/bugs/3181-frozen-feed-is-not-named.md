# 3181. A feed whose positions have frozen is not named, if its header is fresh

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/frozen_feed_with_fresh_header_is_not_named`

**How it showed.** The positions were 30 minutes old. `feed` said nothing, and `arrivals` said that no bus was on its way.

**Cause.** Only the header's time was judged.

**Fix.** A feed's age is that of its header or of its newest position, whichever is older.

**Cost.** A feed that lists only parked vehicles at night is called stale, and is polled only every 4 minutes until one moves.

**What failed.** Nothing.

**Test.** `test_positions_that_have_frozen_under_a_fresh_header_are_named` in `tests/transit/test_commands.py`.
