# 735. A crowd that joined slow hubs overloads them again a minute later

**Status:** fixed

**Found by:** the trigger `half-join`, with boxes half busy

**How it showed.** The network had recovered, and 53 s after the crowd came it fell to 85% good for a second. Release 0.7.0 has the same dip, to 88%, and passed narrowly.

**Cause.** Phones put off fetching their spare boxes while the hubs have no room. They all found room at about the same check-in, and each then made its handshakes.

**Fix.** A phone that lacks spares and finds the hubs slow waits for its own share of ten minutes. In one run at each of three speeds, no second of the last 20 was under 98%.

**Cost.** Such a phone has fewer spares, and so fewer second tries, for up to ten minutes.

**What failed.** Over five minutes, one of those three runs still fell to 87%.

**Test.** `python -m bench.triggers half-join`, which CI plays
