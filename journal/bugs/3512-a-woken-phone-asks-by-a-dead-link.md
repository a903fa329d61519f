# 3512. A phone that wakes sends its question by a link that it has just found dead

**Status:** fixed

**Found by:** the story of the first answer after a freeze. It was in no release.

**How it showed.** Three of 100 live phones that woke after 20 s had `timeout` for their first question, after about 65 ms.

**Cause.** A stale resend shows that the hub has given the link up. Since a phone takes addresses from stale packets, the link ends only once those have all been read. A question that came in between left by it, and was refused when it ended.

**Fix.** The link is suspect from that packet on, so the question waits for a new one.

**Cost.** None.

**Test.** `test_the_first_answer_after_a_freeze_is_in_time_and_seldom_labelled` in `tests/routing/test_real_phones.py`
