# 1083. Some stories fail on a few of 20 seeds

**Status:** partly fixed

**Found by:** telling the stories with `HIVEWISE_SEEDS=20`

**How it showed.** All 11,205 cases that are not marked `long` or `source` were played, compiled, and 29 failed, in 11 stories. Of the long ones, only the last two below were.

**Cause.** None of those that were traced breaks a promise.

| Story | Seeds | Cause | Now |
| --- | ---: | --- | --- |
| A keeper that is heard but takes nothing in | 5 | It read a gauge that is half a second old. The keeper already labelled. | It asks the keeper. Holds on 20. |
| A silent keeper is sent a few batches | 5 | It counted only those sent straight there, so it passed where they went round. Since [bug 967](967-late-receipts.md) one went at each tick. | It counts all, and they back off again. |
| One ask renews all of an expert's answers | 1 | It counted a resend as an ask. | Holds on 20. |
| The runner-up answers for a frozen expert | 2 | The one reply, sent at the last moment, did not arrive in time ([bug 978](978-live-experts-are-served-worse.md)). | Open |
| An edition goes out under load | 4 | In one that was traced, a live phone left a home while an ask was on its way, so one question was refused. | Open |
| An idle network never says busy | 3 | In one that was traced, a phone opened a second session to a stalled box, which ended the questions on the first. | Open |
| A moment of contact does not end a phone's search | 2 | The keeper has the erase after 8 s, and labels till then. The story allows 7, and the promise 10. | Open |
| A keeper that missed deliveries is not given up | 1 | Most answers are labelled on seed 1 too, and the story needs just one that is not. | Open |
| A phone that moves stays for its receipt | 2 | The phone does not take the story's made-up advice to move. | Open |
| An expert that is told is reachable at once; the loss of a home wakes no phone | 1 each | Not traced | Open |
| A volunteer whose copies are often lost | 1 | One asker's reply timed out, and it gave its own answer with a label. The set-up, which failed on six seeds in 0.7.0, now holds. | Open |
| Entries carry a hot zone at 350 questions a second | 4 | Full keepers send their askers to other boxes, each on its own, so three can land on one that has room for two. Asked live, entries also pass some questions to the full keepers. 89 to 95% are answered. | Open |
| The same at 275 a second, with deposits | Seed 1 | Two askers sent all their questions to one full keeper. It refused 6 of 550 as busy, and their own pacing refused 28 more, so 93.8% were answered. Why they stayed there was not traced. No answer was wrong, or shown after its erase. Other changes moved the draws: 2 of 51 seeds had 95% or less, and now none of 107, though the worst has 96.2% in the same way. So a second story now judges each asker, over several seeds. | Open, and that story is expected to fail |

**Fix.** Three stories were wrong, and are mended as above. At 350 a second the hot zone's story had been allowed to fail in any way. It must now answer 80%, where its keepers alone could take 69%, and keep off erased answers.

**Cost.** None. The silent keeper's bound is 4 batches, by any way.

**What failed.** Waiting does not settle the hot zone. Over 16 s, 9 of 40 runs still had 2 s at 95% or less after the first four.

**Test.** Those stories, with more seeds. Each change to routing moves the seeds that fail. The hot zone's is expected to fail where it answers 95% or less.

## The silent keeper

Repeats with no back-off are meant for lossy links, but a dead keeper got them too. They now back off, unless the keeper has been heard since the batch left, directly or in an epoch.

| | Seeds | Before | Now |
| --- | ---: | --- | --- |
| Batches for a paused keeper, mean and most | 40 | 10.6, 18 | 3.0, 3 |
| Mean wait for a receipt, with 60% loss at the only whole keeper of three | 199 | 4.81 s | 4.85 s |
| The same at one of two boxes | 200 | 2.31 s, and one over 10 s | 2.40 s, and none |
| The same at the entry, among six | 100 | 2.19 s | 2.19 s |

Two other forms lost. Repeating as soon as a heard keeper was 0.75 s late took the third row to 2.1 s, but sent a keeper that was only slow each batch twice.
Choosing the next wait at each repeat, and not cutting it short when the keeper is heard, took that row to 2.5 s.

Schedule 21350 is no measure of this. Its first three faults, with 40 other draws, gave late receipts 18 times before and 18 times with the first of those forms. In the two that were traced the lossy box had no link:
once a handshake took 9 s, and once a crossed call ended 5 s late and replaced a link that worked.
