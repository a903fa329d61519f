# 1764. A batch of fixes that comes late moves time from one road to the next

**Status:** partly fixed

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** Batches were stamped 0 to 15 s after their newest fix. Of 78 roads of 23 s, 16 were over a fifth out, by up to 10 s. With up to 40 s, the worst was 62 s out. With up to 3 s, none was.

**Cause.** The newest fix of a batch is given the time at which the batch came.

**Fix.** One late batch has the stamps of a wait, but the next then seems to come too soon, and a wait is never made up. So a ride's batches count as late if each delay is correlated with the next by under -0.2, and they do not come by a timer.
The count of fixes then sets each back, by the most prompt of six. Where it leaves over 4 s unexplained, the legs are not timed. If it does so at over a quarter of the batches, none is.

Each cell has the legs of 23 s that were over a fifth out, of those timed, in 20 made-up rides with batches of 30 s.

| Late by up to | Roads in a ride | Before | After |
| --- | ---: | --- | --- |
| 15 s | 16 | 56 of 259 | 3 of 256 |
| 15 s | 30 | 122 of 535 | 0 of 518 |
| 15 s, one batch in five | 30 | 61 of 535 | 1 of 539 |
| 40 s | 30 | 305 of 518 | 23 of 431 |

Real tracks gain less. Kubička's were cut into rides of 1,200 fixes, and sent in batches of 20 or every 30 s. These are the shares of steps between batches that were over 5 s out.

| The recorder writes | Up to 15 s late, before | After | Untimed | On time, after |
| --- | ---: | ---: | ---: | ---: |
| Every fix | 44% | 7 to 14% | 3 to 5% | 0% |
| After 5 m | 44% | 20 to 34% | 3 to 7% | 0.3 to 0.6% |
| After 25 m | 44% | 40 to 41% | 2 to 3% | 0.2 to 2% |

With rides of 300 fixes, 13 to 21% are left in the first row.

**What failed.** Dropping each late batch left 57 of 259 legs timed. Asking only that delays do not add up over four batches took waits for delays: on short rides by a recorder that goes by distance,
91 of 180 legs were wrong, against 7 before and 10 now. Asking that as much time is gained as lost spoiled up to 19% of the steps of real rides that were on time.

**An independent test.** Rides that brake and wait at lights had 12% of their legs wrong, late or not. That was [another cause](2123-batches-that-are-on-time.md), and with it mended, late batches leave 2 to 7% wrong.
A recorder that writes every 10 m has 8 to 15% wrong, and loses up to a quarter of its waits if its batches are late.

**Proof for that recorder.** A batch holds places 10 m apart and one time. A rider who waited 20 s at its first place and one who waited at its last give the same batch at the same moment, and their two roads have other times. So do a rider who waited and one whose batch was late, until a later batch shows otherwise.

**Left.** A recorder that goes by distance, a ride of under seven batches, and one whose delays happen to be alike, as in two of five made-up rides that were first tried. Only the app has the receiver's times, and the manual asks for them.

**Cost.** The last column: waits are now and then taken for delays.

**A second reader's verdict.** The proof holds, if the second wait is just before the batch's last place, and the batch spans a junction. It shows that no design has the right time. A design could still leave such legs untimed, at the price of their waits. So this stays open.

**Test.** `tests/rides/test_misleading.py`. What is left is expected to fail in `tests/known/test_wrong_matches.py`.
