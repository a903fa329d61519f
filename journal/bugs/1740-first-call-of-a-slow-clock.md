# 1740. The first call from a slow clock, or a jam of hours, can show a trip

**Status:** limit

**Found by:** the fix of [47](47-jam-and-midnight.md)

**How it showed.** An app whose clock is 10 hours behind sends its first trip on arrival. It is on offer within 2 s.

**Cause.** That is the very call that a trip of 10 hours ago is, and the node has seen no other from that app.

**Fix.** None exists within the contract. The node must offer the old trip in 2 s, and does the same for the same call. Likewise, an unmarked journey that is over must be on offer
in 2 hours, and until then it cannot be told from one whose next road takes longer.

**Cost.** None.

**What failed.** Nothing was tried. An app's later calls are [held back](../hold-back.md#clocks-and-pieces).

**Second reader.** The proof holds: the same call cannot be both on offer in 2 s and held for 5 minutes. But it covers more than the first call.
An app whose uploads lag by times that differ by over a minute, or that uses a new `source` for each trip, is never found out. Its calls are those of old trips too,
so the same proof applies, and the list of limits now says so. The 105 minutes follow from the 2 hours, less the spread that a wait needs.

**Test.** `tests/store/test_unmarked_journeys.py`: `test_whole_trips_from_a_slow_clock_wait_from_the_second_on` and `test_an_unmarked_journey_is_on_offer_within_2_hours` show both edges.
