# 3107. The export opens a closed road whose keepers are down

**Status:** fixed

**Found by:** an independent tester, in `transit/export_opens_a_closed_road_and_says_nothing`

**How it showed.** A stand-in refused as `catching_up`, with no notice. The export filled the road in from the map, and exited with 0.

**Cause.** It took notices from replies, though a labelled one may lack its notice. A road that it left out was open too.

**Fix.** A box takes them from [its own book](../notices-at-every-box.md), also for a road whose question failed. It refuses to export while it may lack one. A phone has no book, and refuses at the first reply that may lack one.

**Cost.** No export at a box with under a third of the boxes in reach, nor at a phone while replies are labelled.

**Test.** `test_the_export_closes_a_road_whose_reply_lacks_its_notice` and `test_a_box_that_may_lack_a_notice_exports_nothing`, in `tests/now/test_notices_on_real_boxes.py`.
