# 79. Four random schedules failed, and nobody had traced them

**Status:** open

**Found by:** the random schedules

**How it showed.** All four still fail on `43d7d4b`. In 7320245 (`--skip 0 1 2 9`) 87.4% of answers were near the
best, for 600 s. 22157 ends with 135 good answers to 147 questions. In 23559 one start is late, and in 82639, 26.

**Cause.** There are three.

- *7320245.* A phone that is back from a cut sees in its home's view that there is a newer roster. But `Homes._tend`
  puts off all advice until 10 s or more after a return, to spare crowded hubs. The phones were linked for 7 s and never
  asked. The next cut left them with only the two new boxes, whose addresses they lacked.
- *22157.* An idle expert sends nothing between keep-alives, and a wiped box has no link on which to tell it. The trace
  has no message from `p5` between the wipe, at 454 s, and 480 s. The last 14 misses are all of its offers.
- *23559 and 82639.* Over a hundred slow boxes are wiped, and a wiped device knows only its seeds. In 23559 the late
  phone could reach one seed, itself wiped, which took its call after 5.9 s. In 82639 two seeds were wiped and the third was
  paused. That one was read from its faults and the times of its starts, and not from its messages.

**Fix.** None has landed with this entry. For the first, not waiting while a home's edition is above the roster's mends both the story and
the seed on `43d7d4b`. What it costs a crowd that returns together was not measured. No fix was tried for the other two. The
second needs more wakings of every expert's radio, or boxes that keep addresses through a wipe.

**Cost.** None.

**What failed.** Nothing.

**Test.** In `tests/known/test_coming_back.py`: `test_a_phone_that_is_back_from_a_cut_learns_of_the_boxes_that_were_added`,
`test_an_idle_expert_is_found_again_soon_after_every_box_is_wiped` and
`test_a_crowd_of_wiped_devices_that_reach_one_seed_is_ready_in_time`. Each is expected to fail, and passes with its trigger left out.
