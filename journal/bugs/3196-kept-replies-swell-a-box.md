# 3196. Kept replies take a box to 916 MB, and stall it

**Status:** fixed

**Found by:** an independent tester, with `stress/kept_replies_swell_and_stall_a_box`

**How it showed.** 1.2 million questions about unknown contexts took a box to six times its documented memory, with stalls of 0.6 s.

**Cause.** Each table could keep 1,024 replies and more, with no limit for the box. An asker also remembered every refusal for two minutes, and went over them all in one turn.

**Fix.** A box keeps its last 20,000 replies, over all its zones. An asker remembers no refusal, and forgets a few answers with each question.
The busiest box now goes from 100 MB to 147, with no stall.

**Cost.** A box whose questions spread over more contexts makes more of its replies anew.

**What failed.** With 40,000 replies the box reached 169 MB. A first guess was that each took 1.6 KB. It takes 0.8 KB, and the rest is the map's own bounded cache of the roads that have been looked up.

**Test.** `test_all_of_a_boxs_zones_share_one_budget_of_replies` and `test_an_asker_remembers_no_refusal_and_forgets_answers_a_few_at_a_time` in `tests/deposits/test_growth.py`.
