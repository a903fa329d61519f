# 2582. A labelled repeat can outlast a short lease

**Status:** fixed

**Found by:** a second reader of the repeats at entries

**How it showed.** With a lease of 10 s, an entry that was cut off served a deposit, with a label, 10.6 s after its phone had sent it.

**Cause.** A keeper stops a twentieth of the lease early, and an entry may repeat its reply for 3 s. That is longer if the lease is under a minute.

**Fix.** A deposit's repeat ends a twentieth of the keeper's lease after the entry asked. A phone's own lease is not in the reply, so one that is shorter than the boxes' does not shorten it.

**Test.** `tests/deposits/test_repeated_labels.py`
