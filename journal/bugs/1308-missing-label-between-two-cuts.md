# 1308. A label was missing as one cut gave way to another, during a change of list

**Status:** fixed

**Found by:** the random schedules, with 21238

**How it showed.** One answer of 0.417 was vouched for while a box offered 0.476. It shrinks to a box's heavy loss, a partition of 25 s in which a box is added, and a second partition that begins 0.07 s before the first ends. The question came 0.4 s later.

**Cause.** The change of list played no part. The second try's keeper had just learned of the better offer, and sent its ask by way of a hub from the other side.
That hub so relayed the query. The first try's keeper knew nothing of it, and its vouched reply came first. The fix of [bug 734](734-unused-try-reaches-another-side.md)
had kept a later try off such hubs, but not its asks.

A story then showed the mirror image. The first try asks a live phone through a home that has been away, and the second, which may ask no phone, vouches for a deposit that is nearly as good.

**Fix.** One check, `Ways.spoils`, now covers the hubs that carry a later try's asks too. The try does not go there, and yet counts them as relays, since the first may have.

**Cost.** A later try is labelled if a better live offer can be reached only through a hub that has lately been away. A first try was labelled then already.
If that offer is a box's, the later try gives the next best answer, though the first may be dead.

**What failed.** Nothing. As in bug 734, first tries may go to any hub, and the later one's keeper can only guess their way. No schedule has shown it to guess wrong.

**Test.** `tests/sim/test_second_tries.py::test_no_try_is_vouched_for_if_a_hub_from_another_side_carries_the_others_ask`, in both directions. The seed's second try still comes, and now stops at its keeper.
