# 3208. A new network misses many questions in its first 10 s

**Status:** open

**Found by:** an independent tester, with `speed/play`

**How it showed.** A rush hour that began at once after `init` lost most of its misses in those seconds.

**Cause.** Probably the writes of the phones' probes. It is part of [971](971-resting-phones-begin-at-once.md).

**What may mend it.** Nothing has been tried.

**Test.** None of its own, since it shows only in the timing of 1,000 real processes.
