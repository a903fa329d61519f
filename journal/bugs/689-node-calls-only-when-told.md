# 689. A node calls the service only at a saved time

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** One visit while the service's clock was a year back locked a phone out for a year. Boxes sat revoked for
minutes after the service was replaced. A phone did not ask where the boxes had moved, and ignored its own `seeds`.

**Cause.** The next visit was the service's word alone, with up to a tenth added.

**Fix.** A node calls by half-way to its certificate's end. It also calls while it is lapsed or refused, and a phone does
after 10 to 20 s with no hub or receipt. Those calls back off. The config's seeds count beside the service's.

**Cost.** While the boxes are down, each running phone calls the service about ten times in ten minutes, and then every five
to ten.

**Test.** `tests/enrolment/test_calling.py`
