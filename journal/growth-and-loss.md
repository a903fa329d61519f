# Growth must not look like loss, and a loss names its zones

**The problem.** Adding boxes by the guide left zones that never became whole ([3112](bugs/3112-a-list-before-its-boxes-strands-zones.md)), and the remedy reached sound zones ([3113](bugs/3113-a-loss-reaches-zones-that-only-wait.md)).
No check had asked whether a zone recovers. In every schedule a new box started at the moment when it was listed.

## Growth

The test draws 1 to 6 boxes, and lists 1 to 4 more some seconds before they start. None of those can be sure of being new. Up to two power cuts fall among the starts.

| Rule | Of 12 seeds, those with stuck zones |
| --- | ---: |
| 0.9.0 | 7 |
| Only a settled list moves `whole_list`. Taken. | 1, and 2 on later code |
| And a box with unused credentials counts as blank beside sound tables | 0 |
| That, but only while the keeper hears every listed box | 0 |

The first rule keeps the handover in sight, so former keepers must hold their tables until the list is settled too.
It is not enough once the list is settled without some of a zone's new keepers. The second gave a late box the trust that it has on its first day, and in a handover at any age.

The second rule can bring back an erased answer, with no label. In that story two new keepers confirm an erase that their fellows miss, and are installed again from unused credentials.
It was played on three seeds with each of eight fates for the boxes that knew them. 0.9.0 refuses in all eight.

| Rule | The erased answer is served if those boxes |
| --- | --- |
| At any time | Stay down, and not if they stay up. No other fate was played. |
| Only while every listed box is heard | Go down and return, even with their disks: six fates of eight |
| No second rule. Taken. | In none of the eight, on one seed |

So the second rule was undone: a stuck zone is labelled, and a revived erase is not. A sound keeper that was down cannot tell a box that never ran from one that ran and was installed again.
What is left to try is evidence. A sound table could note the disks that it saw while whole, which have lost nothing since. For a box that it never saw, over a third of the list would have to say, from intact disks, that they never did either.

To keep `first` through the service's renewal was not built. It would mend the guide's case, and not a box that is started on its second day.

## Loss

To give a zone up cannot be made harmless, since a lost disk may have held an erase. So the word must reach only zones that are lost.

| Option | Result |
| --- | --- |
| Name every stuck zone | Mends the tester's case. Taken. |
| Also leave out a zone that unheard boxes could make whole | Taken. With three of six boxes wiped and a fourth off, all zones were stuck, and the first option alone named sound ones. |
| A sound table waits for its absent fellows, whatever the word | Not built. A box confirms no change in any zone until it has come through a loss, so one dead box would stop all receipts. |
| Every zone by its id | Built first, and replaced. At 9 bytes a zone, a loss of about 200 made the list too long for phones to carry, for good. |
| Runs of zones that follow each other on the map | Taken. 801 zones in three runs add under 100 bytes. A box of 0.9.0 reads only the first of each run. |

## The checks

Every schedule now ends with a look at the boxes' tables. A zone must be whole unless half of its keepers' disks are gone, by some list, and no such zone may have been given up.
Where the last calm outlasts the 130 s of labels, no reply in its last 15 s may say `catching_up`. At first any label counted, but in seed 24019 `expert_lost` rightly outlasted the calm. That reads the run's end and changes no packet, so every earlier seed plays as before.

60 new schedules, from 26000, have lists that come up to 50 s before their boxes, or lost disks and a `ca lost` that arrives in a power cut. They take 8 to 10 s each, uncompiled, and all pass.
With the rules of 0.9.0 put back, 3 of the first 20 end with stuck zones and labels, and 3 give up sound zones.
