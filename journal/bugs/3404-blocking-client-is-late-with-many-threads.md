# 3404. With many threads, `BlockingClient.ask_many` is late and answers nothing

**Status:** fixed

**Found by:** an independent tester, in `clients/blocking_client_is_late_with_many_threads`

**How it showed.** 48 threads each asked 1,000 questions three times. 140 or more of the 144 calls took over 450 ms, the longest 1.5 s, and no question was answered.

**Cause.** A deadline began only when the client's loop began the call. And the client took on more questions at once than its loop could even refuse in time.

**Fix.** The deadlines of `ask`, `ask_many` and `trip` count from the calling thread's call. Calls of over 128 questions take turns, as they do over HTTP, and one that has waited for half of its time is refused as `busy`. A turn ends with its replies, or after 50 µs for each question.

**Cost.** One client starts about five calls of 1,000 questions in 200 ms while their replies are slow, and refuses the rest. It does not read a call that it refuses so, and so does not raise if that is malformed.

In four runs with compiled nodes, on a machine with a load of 60, 5,250 to 9,445 questions were answered. Three had no late call. In the other, which began together with a test suite on the same cores, 9 calls took up to 0.46 s.
With nodes that were not compiled no call was late, but only 247 questions were answered. Embedded and not compiled, none was late and 1,427 were answered. The tester's `trip` load was not run again.

**What failed.** Turns of 100 µs for each question were no better: 4,554 to 9,793 answers in three runs.

**Test.** `tests/client/test_large_calls.py`.
