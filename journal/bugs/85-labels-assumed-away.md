# 85. Labels go missing in the cases that the model check assumes away

**Status:** open

**Found by:** reading `spec/README.md` against the promise

**How it showed.** Each case now has a test. In the stories a better offer has stood in reach for 10 s.

| Case | Shown by | Unlabelled poor answers |
| --- | --- | --- |
| An expert's uplink loses 99% of packets | a story | 12 of 12 |
| Cuts of 3 s follow one another | the model `Piles` | a counterexample of three cuts |
| An expert is blocked from each home that it turns to | a story | 12 of 12 |
| Cuts end only for the moment of each beacon | a story | 20 of 20 |
| One hub of 403 has cuts that heal for half a second | the model `Piles` | a counterexample of three cuts |
| One box of 102 is reached by one phone alone | a story | 1 of 1 |
| An asker's disk image is rolled back to before a cut | a story | 40 of 40 |

**Cause.** In each, those who vouch see just what they would see if a packet had been lost, or a phone or a box switched off, with no
better offer anywhere. The beacon case needs no other cut beneath it, though `spec/README.md` says so.

**Fix.** None was tried in this round. [Earlier work](../labels.md) found that labelling these means two minutes of labels for every death and
every lost packet. That is an argument, and no proof that nothing narrower exists.

**Cost.** None.

**What failed.** Killing an expert's homes in turn, four or six of 20, showed no missing label: with six the answers were labelled. It takes blocks.

**Test.** `tests/known/test_missing_labels.py`, expected to fail. Each story passes with its trigger left out.
