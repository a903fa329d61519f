# 79. Four random schedules failed, and nobody had traced them

**Status:** limit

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

**Fix.** The first is fixed. A phone whose home shows a roster with other hubs now fetches it at once, apart from any advice, and
a resting phone stays linked until it has come. The story and the seed pass. [Bug 86](86-box-never-heard-of.md) has the cases beside it.
The other two stay open.

**Cost.** Two packets for a phone that is back after the boxes have changed. In the simulator 120 phones came back together to eight
boxes at 0.03 of a core, on two seeds. With a box added meanwhile they moved 1,280 and 1,294 kB in 25 s, against 1,263 and 1,261
before. 60% of the first 5 s of questions were answered, against 57 and 59%, and all later ones in both.

**What failed.**

- *22157: a keep-alive every 13 s.* It mends the story, but an idle expert then moves 1.63 MB a day, where `test_idle.py` allows 1.
  Nothing else can mend it. When every box is wiped, no node has the phone's address, so the phone gets no packet. It cannot tell that
  from a quiet network, and so must send every 15 s or less in a quiet one too.
- *23559 and 82639: a busy seed names another hub.* Built in the simulator only. In the story 47 of 58 devices were ready in 5 s,
  against 30, so starts were still late. It would also give hubs' addresses to anyone who knocks. It was not kept. Without it each
  wiped device needs a whole handshake with the one seed that it knows, which takes 68 ms of that story's processor.

**Test.** `tests/sim/test_rosters.py::test_a_phone_that_is_back_from_a_cut_learns_of_the_boxes_that_were_added`. In
`tests/known/test_coming_back.py`, expected to fail: `test_an_idle_expert_is_found_again_soon_after_every_box_is_wiped`,
`test_an_idle_expert_s_first_question_is_answered_after_every_box_is_wiped` and `test_a_crowd_of_wiped_devices_that_reach_one_seed_is_ready_in_time`. Each passes with its trigger left out.

**With [deposits](../deposits.md).** An idle expert is no longer missed when its boxes stop or restart, since its answers are on their disks. Its first
question is answered even after every box is wiped, and a live expert is found again within 15 s (`tests/sim/test_aftermaths.py`).

Two limits are left, in `tests/known/test_coming_back.py`. A wiped box knows no phone's address, so an idle phone that deposits learns
that *all* of a zone's keepers were wiped only at its next check-in, up to a minute later. To learn it within 15 s, it would have to keep its radio on.
And each wiped device needs a whole handshake with the seed that it can reach, which one slow seed cannot give dozens in 5 s.
