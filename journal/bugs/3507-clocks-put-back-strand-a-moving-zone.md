# 3507. Clocks that were put back strand a zone that moves

**Status:** partly fixed

**Found by:** the random schedules, once they asked whether zones recover

**How it showed.** In 23109 the list grows past 40 boxes during a cut, which gives some zones wholly new keepers. Five of one zone's eight former keepers and six new ones kept their disks, and yet it never became whole. 0.9.0 does the same. 22099 and 22259 were stuck too, and pass with the fix.

**Cause.** The zone was begun while the hubs' clock was about ten minutes fast. The new keepers dated their empty tables by the right time, and so seemed to have the older [origin](../origins.md). Tables with different origins do not add up unless one is whole, and none was.

**Fix.** A table that has no figures, and whose origin no whole table has had, takes its fellow's. It has no past to pass on. `Origins` in `spec/` has that step, and still holds.

**Cost.** None is known.

**What is left.** New keepers that take deposits before they meet a former one are still apart from it. That needs a handover to begin within as long of the zone's beginning as the clock was fast. An origin could carry the clock's era, which was not tried.

**Test.** `test_a_zone_that_was_begun_under_a_fast_clock_is_handed_over` in `tests/deposits/test_growth_and_loss.py`. Its case with deposits is expected to fail.
