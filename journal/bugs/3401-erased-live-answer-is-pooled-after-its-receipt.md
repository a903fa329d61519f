# 3401. A live device's erased answer is served and pooled after the erase's receipt

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `core/erased_live_answer_is_served_after_its_receipt`

**How it showed.** A keeper asked a live phone, and got an answer whose record was still waiting for the phone's disk. The phone went offline, and its rider erased those trips.
From 13 to 31 s after the receipt, 10 of 10 replies were the erased answer, with no label, and 10 of 10 pools had the erased trips.

**Cause.** A keeper dropped a live answer only when a different record came. Digests are hashes of content, so the record after the erase was the one that it already had.
Any later reply with that record's digest then renewed the erased answer too.

**Fix.** Each answer keeps the digest that came with it, and only a reply with that digest renews it. That came with the keepers' other changes, and the script passed with it alone.
In a zone of which the phone was asked nothing more, the answer was still pooled. So an opinion now outlasts its first seconds only while its digest is the record's.

**Cost.** While an expert's record lags behind its answers, its opinion is asked for again every few seconds.

**What failed.** Nothing.

**Test.** `test_an_opinion_that_was_erased_before_its_record_left_is_not_pooled` in `tests/routing/test_opinions.py`.
