# 2180. A route flooded a slow link

**Status:** fixed

**Found by:** real nodes on a shaped link

**How it showed.** At 512 kbit/s a route of 80 roads brought 115 kB where a fast link carried 42. Three of the next five questions were refused.

**Cause.** Replies that waited in the link's queue were taken for lost. Each resend drew them again, and so did the second tries.

**Fix.** While replies to a route, or to many questions at once, keep coming, the phone neither resends nor tries again, and does not blame its entry. A long route's replies are deflated. [The numbers](../one-path.md#a-route-on-a-slow-link).

**Cost.** A route's lost packet is resent later. Phones of 0.8.0 gain nothing.

**Test.** `tests/deposits/test_slow_links.py`.
