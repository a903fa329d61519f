# 3192. Lending a hot zone floods the links between boxes

**Status:** fixed

**Found by:** an independent tester, with `stress/lending_a_big_boxs_zone_floods_the_links`

**How it showed.** Boxes grew by 90 to 130 MB in 20 s, and receipts took up to 11 s. Erased answers were served for a minute, with a label.

**Cause.** A lender asked each live expert for all its answers in the zone, and gave up before they came. Each new ask, and each resend, queued them all again.

**Fix.** An ask names up to 64 of the contexts that are lent and not in hand, and half as many after each miss. No reply has more. A reply that took the stream is never queued again.
The script's receipts now take under 1 s, no erased answer is served, and no reply in the calm is labelled.

**Cost.** A copy of 512 contexts of a live expert takes eight asks to fill, the most asked for first. A live phone of 0.9.0 with over 64 answers in the zone gives one for each ask.

**Test.** `test_a_keeper_asks_a_large_live_expert_only_for_pages_of_what_it_lends` in `tests/sim/test_copies.py`, and `test_a_resent_ask_does_not_queue_a_large_reply_again` in `tests/deposits/test_growth.py`.
