# 2350. Questions that were sent twice bypassed the short buffer

**Status:** fixed

**Found by:** `python -m bench.triggers surge --busy 0.5`

**How it showed.** 89.3% of the run's answers were near the best, against the promised 90%. The trigger's whole run is one stable period, surge included.
Nearly all the poor answers were askers' own, labelled, after a silence in the surge's first seconds.

**Cause.** A packet that was sent twice lacked the bit that lets a box drop it unread. Each phone sends the first five or so questions of a surge twice, and boxes had to read them all.
Replies came too late, so phones did not hear of the crowd. Until they do, they give their own answer where they would say `busy`.

**Fix.** Both copies carry the bit. Each row is one run.

| | Near the best | Good answers in the surge's first 2 s |
| --- | ---: | ---: |
| Stage 1, which sent questions once | 95.4% | 1,582 |
| With the bug | 89.3% | 516 |
| With the fix | 93.5% | 1,074 |
| A later build, with the bug | 90.2% | 598 |
| That build, sending questions once | 93.3% | 1,223 |

**Cost.** A full box may drop both copies, as it may any new question.

**What is left.** The remaining gap to stage 1 is not traced.

**Test.** `tests/deposits/test_sending_twice.py::test_both_copies_of_a_question_wait_in_a_box_s_short_buffer`
