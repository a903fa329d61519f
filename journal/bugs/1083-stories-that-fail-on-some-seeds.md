# 1083. Some stories fail on a few of 20 seeds

**Status:** open

**Found by:** telling the stories with `HIVEWISE_SEEDS=20`

**How it showed.** About 5,900 of the 18,840 cases were played. Besides [bug 1081](1081-one-lost-packet-lets-a-liar-lead.md) and one set-up, which are mended, these failed.

| Story | Seen |
| --- | --- |
| `test_entries_with_room_carry_a_hot_zone_and_keep_off_erased_answers` | 92 to 94% answered at its restored 350 questions a second, against 95%. Two entries passed questions to full keepers. |
| `test_one_ask_renews_all_of_an_expert_s_answers_and_ages_count_from_it` | 17 asks against 16, on seed 11 |
| `test_keepers_lie_in_different_sectors_in_any_order_of_enrolment` | 2.94 sectors against 3, on seed 20 |
| `test_the_runner_up_answers_in_time_for_an_expert_that_has_just_frozen` | Once, on seed 6 |

The story of a volunteer's lost copies, which failed on six seeds in 0.7.0, was not told again.

**Cause.** Not traced. Each change to routing moves the seeds that fail.

**Test.** Those stories, with more seeds. The first is expected to fail at that load.
