# 3151. A sick box's better offer is missed with no label

**Status:** fixed

**Found by:** an independent tester, with `keepers/sick_boxs_outvoted_offer_gets_no_label`

**How it showed.** A box that was cut off from the others offered 0.975. A phone that asked both sides got 0.411, vouched for, 40 times of 40.

**Cause.** At that box two deposits outvoted its answer, so only its reply's `best` showed the offer. The asker chose by the answers alone, and dropped the other reply with its dispute and any notice.

**Fix.** The chosen reply takes the best offer, the dispute and the notice of every try ([decision](../unheard-is-a-doubt.md)).

**Cost.** While a side holds a far better offer that it cannot serve, phones that ask it get labels on that road.

**Test.** `test_the_reply_that_an_asker_chooses_has_the_doubts_of_every_side` and `test_a_sick_boxs_better_offer_is_labelled_though_deposits_outvote_it` in `tests/deposits/test_doubts.py`.
