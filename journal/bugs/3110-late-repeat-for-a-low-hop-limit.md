# 3110. With a hop limit of 1, a cleared notice is served after its receipt

**Status:** fixed

**Found by:** an independent tester, with `load/low_hop_limit_gets_a_cleared_notice`

**How it showed.** 1.3 s after the clearing's receipt the reply still said that the road was closed, under no other label. No keeper was full or silent.

**Cause.** An entry gave its last resort, a repeat of up to 3 s, to a question that had no hop left to try a keeper. And a label did not replace the reason `notice`.

**Fix.** A question that ran out of hops gets the last resort only if it has tried a keeper. A label now replaces `notice`, as it does at the keeper.

**Cost.** Such a question is refused as `hop_limit` from 1 s after the entry's last reply, where it had 3 s.

**What failed.** Refusing every `hop_limit` broke the last resort among full keepers, since trying each of them uses up the hops.

**Test.** `test_a_question_with_no_hop_for_a_keeper_gets_no_late_repeat` in `tests/deposits/test_doubts.py`.
