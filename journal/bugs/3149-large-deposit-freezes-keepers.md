# 3149. One phone with 23,000 answers in a zone freezes its keepers at each change

**Status:** fixed

**Found by:** an independent tester, with `keepers/large_deposit_freezes_keepers`

**How it showed.** Every keeper froze for seconds at each change, and 1,071 of 1,500 questions about another zone were refused.

**Cause.** Dating each answer decoded the whole record and searched it from the start, so the cost grew with its square. Each change also filed every answer anew.

**Fix.** A large record stays decoded, an answer is found by halving, and a change moves only the answers that differ ([decision](../keepers-turns.md)). All 1,500 questions are now answered with no label.

**Cost.** A record of over 256 answers takes more memory for each answer that has turns or stops. Its first filing is still one turn ([bug 3300](3300-large-record-is-filed-in-one-turn.md)).

**Test.** `test_a_change_to_a_large_deposit_decodes_none_again_and_moves_only_its_own_row` and `test_a_table_that_was_changed_in_place_ranks_as_a_new_one_would` in `tests/deposits/test_growth.py`.
