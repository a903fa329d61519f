# 3104. An abandoned command undoes a later notice

**Status:** fixed

**Found by:** an independent tester, in `load/earlier_notice_undoes_a_later_one`

**How it showed.** A closure at a box that was cut off was given up, and the road was cleared elsewhere. When the cut healed it was closed for a week.

**Cause.** A box numbered its notice again whenever it was outbid.

**Fix.** A command is numbered once, by when it began.

**Cost.** One that meets a number from a faster clock, which its box had yet to hear of, fails and says to give it again.

**Test.** `test_a_command_that_was_held_up_undoes_no_later_one` in `tests/deposits/test_notices_through_losses.py`.
