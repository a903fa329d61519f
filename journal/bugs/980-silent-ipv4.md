# 980. A phone never tries IPv6 where IPv4 is silently dropped

**Status:** open

**Found by:** [the work on IPv6](../address-families.md)

**How it showed.** Every call to a hub that has both kinds of address goes over IPv4, however many get no reply.

**Cause.** IPv6 is tried only when the send itself fails.

**What failed.** No fix was tried. Calling on both was rejected on paper.

**Test.** `tests/known/test_sockets.py::test_a_hub_that_stays_silent_over_ipv4_is_called_over_ipv6` is expected to fail.
