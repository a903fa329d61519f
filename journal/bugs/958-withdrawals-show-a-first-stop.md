# 958. Withdrawn roads show where a trip first ended

**Status:** fixed

**Found by:** the project's own review of 0.7.0

**How it showed.** A rider stops half way along a daily route. The last roads before the stop went off offer, and no others, so the hole's far edge was the stop's junction in all of 200 cases. One sweep shows that, at any later time. Joined aliases, or a route's known length, can also [narrow when a trip ended](../hold-back.md). That is not measured.

**Cause.** An end was hidden only along its own trip, although hiding a road takes it out of every route.

**Fix.** The contract now lets a phone hide an end's legs. A road that three other trips pass along [stays on offer](../trip-ends.md#ends-on-other-routes), and only the end's legs are left out. No hole is left in any of the 200 cases.

**Cost.** The rider's own questions lose those legs too. That route now has 87% of its roads on offer, where it had 79%.

**What failed.** Release 0.8.0 hid the route that went on from an end, up to the same secret draws. The hole's edge then named no stop, but its middle named 47%, and a van with 100 different trips offered 42% of its roads in place of 46%.
Following every turn from an end's roads left that van 14%, and made homes no safer. By arithmetic, an even draw would only have taken the best reader from 45 to 42%.

**What is left.** An erase that cuts a trip still withholds whole roads round the cut. Trips along a road from before it was split or joined do not count as passing along the new one.

**Test.** `tests/store/test_ends_on_other_routes.py`, and `first_stop` in `bench.privacy.marks`.
