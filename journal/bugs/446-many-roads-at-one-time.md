# 446. A phone took minutes to import many roads at one time, and to start again

**Status:** partly fixed

**Found by:** the work on the maps' bugs

**How it showed.** A phone imported 3 rows for each of 10,000 roads, all stamped 08:10. It had not ended after
120 s, and a restarted node was still opening its store after 45 s. No release has this.

**Cause.** To find what a lost signal may have parted from a trip, every run of legs was compared with every
loose leg near it in time.

**Fix.** `model/loose_legs.py` finds them by place and time. On 300 random logs, in metres and in degrees, the
ends are exactly those of before.

**Cost.** 100,000 loose legs over 300 days take 1.9 s, in place of 1.1 s. The worst log tried, 10,000 roads
within one minute, takes 5.4 s.

**What failed.** Such a phone still takes 6 to 10 s to start, where 5 s are promised and 0.5.0 takes 2.6 s.

**Test.** `tests/model/test_loose_legs.py`. The finder's script imports in 8 to 10 s, and on 0.5.0 in 5 s.
