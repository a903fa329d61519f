# 1062. A stale first fix, or a repeated one that jitters, gave roads wrong times

**Status:** fixed

**Found by:** the third independent test of the clients

**How it showed.** A first fix at the last known place stored three streets of 19 s as 3.75 s. And [712](712-frozen-fixes-gave-wrong-times.md) came back if the repeats lay 2 m and 10 s apart.

**Cause.** A leap was judged only after repeats, and only those within 1 m.

**Fix.** The first fix is dropped if such a leap follows it. Repeats that are seconds apart may differ by up to 10 m.

**Cost.** A ride that begins much faster than it goes on loses its first fix.

**Test.** `tests/rides/test_matching.py`
