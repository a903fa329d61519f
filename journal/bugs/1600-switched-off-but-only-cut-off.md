# 1600. Boxes that are retired as switched off may only be cut off

**Status:** open

**Found by:** the project's own review of 0.8.0

**How it showed.** One of two boxes was cut off, and was retired with `--switched-off`. An erase got its receipt from the other, while the first vouched for the erased answer.

**Cause.** The flag strikes a box from every list's quorums. It is the operator's word, and here that was false.

**Fix.** None. This was given as a proof that there can be none. Take boxes A and B, a phone P beside A, and an asker Q beside B. P has a deposit with a receipt, and Q has asked nothing yet.

| Run | What happens at time 0 | What the promises require |
| --- | --- | --- |
| 1 | B and Q die. The operator says that B is off, and P erases. | A is the whole list, so the receipt is due within 10 s. |
| 2 | A and P die. | P's deposit is an offer for its lease, so B must go on serving it. If it stopped, one death would lose the answers of every sleeper. |
| 3 | A and P are cut off from B and Q. The operator says that B is off, and P erases. | From 10 s after the receipt B serves it only with a label, and for 3 minutes at most. |

A, P and the authority have the same files and packets in runs 1 and 3, so the receipt comes in run 3. B and Q have the same in runs 2 and 3, so B serves the answer for days. Run 3 breaks its promise.
The same holds for any group of boxes that serves sleepers while the rest are dead, which by the rule is any that is over a third of a list.

Run 3 is harmless if the struck boxes that still run, with those that are cut off beside them, are a third or less of each list. So one mistaken box among thousands costs nothing.

**What failed.** Each was weighed on paper, and gives up run 1 or run 2.

- Boxes with under two thirds serve for only some time T, and the flag takes effect T after it is signed. That is safe whatever the operator says.
  But an outage of over a third that outlasts T loses every sleeper's answers, and after a real death no erase has a receipt for T.
- Hubs heed the flag only for a box that has been absent for long. The cut need only last longer.
- The authority asks for `fleet`'s word. That shows `down` in runs 1 and 3 alike.

What could be done is to need the flag less. An orderly retirement ends with `ca publish --fleet`, which records what the boxes have confirmed, and needs no trust.

**A second reader's verdict.** The proof fails, so this is open and no limit. The runs do look alike as it says, and runs 1 and 3 follow from the promises. Run 2 does not.
P is dead there, so no question is answerable by its deposit, and a receipt asks only that a poorer answer be labelled. B may label, and stop serving sleepers after 3 minutes, as a side with a third does today.
That lowers the fleet share, and breaks no promise. So with a quorum of over half, all three runs of two boxes keep the promises. The first design above is safe for any number, though its receipts wait for T.
What is proved is a trade-off: boxes cannot both go on serving sleepers by themselves and be struck at once by a false word. Neither design has been built or measured.

**Test.** `tests/known/test_keepers_limits.py::test_an_erase_holds_though_a_box_that_is_said_to_be_off_is_only_cut_off` is expected to fail.
