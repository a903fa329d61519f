# 3210. The console said ten false or confusing things

**Status:** fixed

**Found by:** an independent tester in Chromium, with no script

**How it showed.** Each had a cause of its own.

| It showed | Because |
| --- | --- |
| A "nearest known" time for the very hour that was refused | It ignored `rests_on`. |
| That keepers answer, with every box dead | It took an acting hub for a keeper. |
| A countdown to a recovery that needs a box | It did not count the boxes that run. |
| "replies with no answer" up to 13 times for one hop | Each retry had its words. |
| That a route of vouched legs is not vouched for | It did not know of doubted queues and stops. |
| The cut as the cause of `disputed` labels | It blamed a cut for any label. |
| "From other hours", for the same hour in other weather | It had one name for three kinds of guess. |
| The end of "What is this?" in a small window, and that boxes are asked each time | The button at its end took the focus, and repeats were left out. |
| Clear weather after a reload in the rain | Only the button set the weather. |
| Dead devices' roads in the hour bar | It counted every offer that it had read. |

**Fix.** Each cause is removed.

**Cost.** A hop's words no longer show how often it was tried.

**Test.** Five tests in `tests/console/test_console.py`, from `test_with_no_box_nothing_keeps_recovers_or_knows_what_boxes_did`, and a case of `test_no_end_to_labels_is_promised_that_is_past_or_unknown`.
The dead boxes and the rain are stubbed there, and the tester's steps were not repeated by hand.
