# 3152. An answer of an entry that then dies is followed by an unlabelled `unknown`

**Status:** fixed

**Found by:** an independent tester, with `keepers/given_answer_of_a_dead_entry_gets_no_label`

**How it showed.** 17 of 40 roads were vouched for as unknown, 12 s after the phone had been given their answers.

**Cause.** The entry sent its own answer with the question, and died before its record went out. The asker let the keeper say that the answer had fallen, though that never had its record.

**Fix.** The asker files such an answer under the hub that gave it. Only a reply that has come through that hub, or two minutes, ends it.

**Cost.** If that hub's answer falls and the phone has moved to another entry, that road is labelled for up to two minutes.

**Test.** `test_an_answer_of_an_entry_that_then_dies_still_counts_for_labels` in `tests/deposits/test_doubts.py`.
