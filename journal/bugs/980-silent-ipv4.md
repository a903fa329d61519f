# 980. A phone never tried IPv6 where IPv4 is silently dropped

**Status:** fixed

**Found by:** [the work on IPv6](../address-families.md)

**How it showed.** Every call to a hub that has both kinds of address went over IPv4, however many got no reply.

**Cause.** IPv6 was tried only when the send itself failed.

**Fix.** Every third unanswered call goes over the other family, and the link stays on the one that answers. No call is sent twice.

**Cost.** Where IPv6 is the family that is dropped, a third of the calls to a silent hub are wasted. Where IPv4 is, the first link to each hub takes three calls, so a first question may be refused.

**Test.** `tests/fleet/test_families.py::test_whichever_family_is_dropped_three_calls_find_the_other_and_the_link_stays_on_it`, and the test after it
