# 3641. A client refuses large calls that it has time for

**Status:** open

**Found by:** an independent tester, with concurrent `ask_many` calls of 6,000 questions in all

**How it showed.** On loopback up to 35% were refused as `busy`, where 0.9.0 answered all. It came with the fix of [bug 3404](3404-blocking-client-is-late-with-many-threads.md).

**Cause.** A call of 1,000 questions holds the turn until its replies come, or for 50 ms, even while the client is idle. A call that has waited for 200 ms is refused. So when replies are slow, only four or five such calls begin.

**What failed.** All builds were compiled, and asked the same nodes in turn, on 32 cores with a load of about 50. Each burst had 6,000 questions, in 6 or 30 calls.

| Client | Answered through a phone, of 36,000 | At a box, of 72,000 |
| --- | --- | --- |
| 0.9.0 | 19,187 | 55,424 |
| As shipped | 21,624 | 55,256 |
| Turns of 15 µs a question while it has no more than 8,000 | 22,848 | 45,504 |
| No turn while it has no more than 5,000 | 12,232 | not run |

Both trials kept bug 3404's script passing, in three runs each. But `busy` mostly became `timeout`, and neither answered more in all, so neither is shipped. Single bursts varied widely, and the nodes seemed to be the limit. Neither was tried on a quiet machine or with a far node, where the first may win.

**Test.** `tests/client/test_large_calls.py` has one that is expected to fail.
