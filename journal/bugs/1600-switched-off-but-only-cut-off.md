# 1600. Boxes that are retired as switched off may only be cut off

**Status:** partly fixed

**Found by:** the project's own review of 0.8.0

**How it showed.** One of two boxes was cut off, and was retired with `--switched-off`. An erase got its receipt from the other, while the first vouched for the erased answer.

**Cause.** The flag strikes a box from every list's quorums. It is the operator's word, and here that was false.

**Fix.** It is only shortened. Among up to 100 boxes, a phone that has heard of the strike carries that list to any box that it calls, and a box that has lost its seat then steps down. It used to refuse a list that left it out.
A side that no such phone reaches is as before. This was given as a proof that there can be none. Take boxes A and B, a phone P beside A, and an asker Q beside B. P has a deposit with a receipt, and Q has asked nothing yet.

| Run | What happens at time 0 | What the promises require |
| --- | --- | --- |
| 1 | B and Q die. The operator says that B is off, and P erases. | A is the whole list, so the receipt is due within 10 s. |
| 2 | A and P die. | P's deposit is an offer for its lease, so B must go on serving it. If it stopped, one death would lose the answers of every sleeper. |
| 3 | A and P are cut off from B and Q. The operator says that B is off, and P erases. | From 10 s after the receipt B serves it only with a label, and for 3 minutes at most. |

A, P and the authority have the same files and packets in runs 1 and 3, so the receipt comes in run 3. B and Q have the same in runs 2 and 3, so B serves the answer for days. Run 3 breaks its promise.
The same holds for any group of boxes that serves sleepers while the rest are dead, which by the rule is any that is over a third of a list.

Run 3 is harmless if the struck boxes that still run, with those that are cut off beside them, are a third or less of each list. So one mistaken box among thousands costs nothing, unless a large cut is under way.

**What failed.** Each was weighed on paper, and gives up run 1 or run 2.

- Boxes with under two thirds serve for only some time T, and the flag takes effect T after it is signed. It was later built, as told below.
  An outage of over a third that outlasts T loses every sleeper's answers, and after a real death no erase has a receipt for T.
- Hubs heed the flag only for a box that has been absent for long. The cut need only last longer.
- The authority asks for `fleet`'s word. That shows `down` in runs 1 and 3 alike.

What could be done is to need the flag less. An orderly retirement ends with `ca publish --fleet`, which records what the boxes have confirmed, and needs no trust.

**A second reader's verdict.** The proof fails, so this is open and no limit. The runs do look alike as it says, and runs 1 and 3 follow from the promises. Run 2 does not.
P is dead there, so no question is answerable by its deposit, and a receipt asks only that a poorer answer be labelled. B may label, and stop serving sleepers after 3 minutes, as a side with a third does today.
That lowers the fleet share, and breaks no promise. So with a quorum of over half, all three runs of two boxes keep the promises. The reader took the first design above to be safe for any number.
What is proved is a trade-off: boxes cannot both go on serving sleepers by themselves and be struck at once by a false word.

**The attempt.** The first design was built with T of 180 s, in the commit "Heed --switched-off only after a side with under two thirds has lost its quorum". The next commit deletes it.
As described above it is not safe: two boxes of three that are struck keep two thirds by their own list, and never stop. So the boxes that are left must also be over a third of the list as it was signed.
Hubs held the flag back, since only they know when it arrived. Receipts that a phone gathers from several sides were left as they are, so it was not complete.

Each row is one simulated story. The flag is given 20 s after the death or cut, with an erase.

| Story | Shipped | The attempt |
| --- | --- | --- |
| False word: 1 of 2 cut off and struck | Receipt in 1 s, and the erased answer has no label | Receipt in 191 s, and it has a label |
| False word: 2 of 4 cut off and 1 struck, or 3 of 6 and 2 struck | Receipt in 6 s, and no label | Receipt in 195 s, and a label |
| False word: 2 of 3 cut off and struck | Receipt in 1 s, and no label | No receipt in 400 s |
| True word: 1 of 2, or 3 of 6, dead | Receipt in 1 s, and no label 10 s later | Receipt in 191 s, and labels 10 s later |
| True word: 2 of 3 dead | Receipt in 1 s | No receipt in 400 s, nor ever by its rule |
| No flag: 1 of 3 dead. A sleeper's answer is asked 60 times in 10 minutes. | 60 with no label | The same |
| The same with 1 of 2, 2 of 4 or 3 of 6 dead | 60 with no label | 18 with no label, 17 labelled, and then 25 without it |

It mends all four false words, and is not shipped. Every network would lose its sleepers six minutes into any outage of over a third, whether or not the flag is ever used.
And a true word would break the promise that a receipt is due in 10 s. A longer T eases the first and worsens the second.

**To refuse the flag only where the struck boxes could be a quorum does not work.** The second row strikes a quarter, or a third, and the erased answer returns. The struck boxes need only complete a quorum with others beside them.
The flag hastens a receipt only when over a third of a list are missing, and those are a quorum if they run. So it is unsafe just when it is of use, and a safe refusal would delete it. A quorum of over half was built later, as told below.

**What any design must give up.** Take any run R in which this bug shows. A cut has sides N and F, the operator strikes boxes of F, and a phone in N erases. It runs for 10 s in reach of two thirds of the new list, and of half of the zone's keepers.

- In run 1 all of F dies as the cut begins, so the word is true. N and the authority have the same inputs as in R. The receipt is due, so R has it too.
- In run 2 all of N dies as the cut begins, the phone included, and the operator does nothing. F has the same inputs as in R.

In R, F must label the old answer from 10 s after the receipt, and drop it after 3 minutes. So it does both in run 2. F cannot know which phone or road that is, so it labels every answer and drops every sleeper that it does not hear from.
N may be any set of boxes that the authority lets stand as a list, even one box. Every design therefore does one of three things.

1. It has this bug.
2. It labels all answers, and loses all sleepers, while any such set of boxes is dead.
3. It never lets the operator take over a third of the boxes off the list unheard. After such a loss no erase gets a receipt again.

**No proof can show more.** The promises allow a label on every answer, and never require a sleeper's. So the second design keeps them all, and they do not contradict each other.
This is a limit only in the sense of [limit 85](85-labels-assumed-away.md), whose cure is also to label everything.
One sentence would end it: "The operator's word that a box is switched off is taken as true."

One more design was weighed on paper. A phone could go without a receipt until its deposits under the old list have lapsed. Every true word would then cost three days of receipts, and the struck boxes would still leave off labels.

**A later reader's verdict.** The three choices hold as a trade-off, for a side F that hears nothing from N. They leave out a list of over 100 boxes at which a phone that knows of the strike calls F: its inputs then differ from run 2, and it still serves.
The second design keeps every promise, and costs nothing until boxes die. That of limit 85 would label a sound network for ever. So this is a choice, and stays open.

**A second attempt: a quorum of over half.** It is in the commit "Try a quorum of over half against a false word that boxes are off", and the next deletes it. Each row is one simulated story.

| Story | Shipped | The attempt |
| --- | --- | --- |
| False word: 1 of 2 cut off and struck, or 2 of 4 and 1, or 3 of 6 and 2 | Receipt in at most 6 s, and the erased answer has no label | The same receipt, and it has a label |
| False word: 2 of 3 cut off and struck | Receipt in 1 s, and no label | The same |
| No flag: 1 of 3 dead. A sleeper's answer is asked 60 times in 10 minutes. | 60 with no label | The same |
| The same with 1 of 2, 2 of 4 or 3 of 6 dead | 60 with no label | 17 labelled, and then 43 without it |

Unlike the first attempt it delays no receipt. But it leaves the bug whenever the struck side is the larger, and in a network of two boxes one death would label every answer and lose every sleeper.
That breaks the promise that over a third of the boxes go on vouching, in an ordinary fault, to guard against a false word. So it is not shipped.
To have phones carry the strike on a list of over 100 boxes was not built. It would send every phone that list, and still leave any side that no such phone reaches.

**Test.** `tests/deposits/test_remembered_lists.py::test_a_phone_tells_a_box_that_is_cut_off_only_that_it_was_struck`. `tests/known/test_keepers_limits.py::test_an_erase_holds_though_a_box_that_is_said_to_be_off_is_only_cut_off` is expected to fail.
