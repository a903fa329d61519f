# An audit of accounts, named disks and eight keepers

[Accounts](sick-boxes.md), [named disks](named-disks.md) and the new placement each remove labels or move deposits. A tester who wrote none of them checked them from outside.
No run showed a lost deposit or a revived erase. Four ways to miss a label were found and mended: [1780](bugs/1780-voided-receipt-is-not-stranded.md), [1781](bugs/1781-live-offer-is-stranded-too-late.md),
[1782](bugs/1782-box-behind-another-protocol.md) and [1783](bugs/1783-loss-passes-for-a-withdrawal.md).

## The promises

| Promise | Verdict |
| --- | --- |
| An unlabelled reply is within 10% of each offer that counts, by rules (a) to (d) | Broken in four ways, now mended. Still broken behind a slow box. |
| From 10 s after a receipt, nothing that it replaced is shown or pooled, whatever disk returns | Held |
| Boxes keep sleepers' deposits through the upgrade, and through `--boxes-upgraded` | Held |
| Phones of 0.8.0 go on working | Held |
| An acknowledged observation survives, and a receipt comes when it is due | Held |
| One reply in time, no loop, and no more hops than the limit | Held, but for four late calls |
| A sick box has only the zones labelled in which it alone has offers | Held with no stranded phone. See the costs below. |
| A frozen phone costs no label outside its zones | Held: 1 of 18,991 replies was `catching_up` |
| `status` asks for `ca lost`, and labels end within 130 s of it | Held. Only a box that keeps a stuck zone asks. |

## On real processes

Each node was an installed, compiled build on its own address of one busy machine, with no added delay. Clients asked about 100 times a second, unevenly, while devices stored and erased.
A checker that shares no code with the lab took the truth from each node's `/v1/shared`. It saw all 14 faults that were planted in one record.
The runs marked *last* had the code as routing was frozen. The others had earlier commits of this round.

| Run | Boxes | Replies | Unlabelled | Missing labels |
| --- | ---: | ---: | ---: | ---: |
| Upgrade from 0.8.0 over 20 s, and then the new placement. Fifteen phones erase and sleep, and three boxes miss erases at each step. | 22 | 75,733 | 27,923 | 0 |
| The same over 5 s, with restarts during the new placement | 20 | 56,680 | 16,885 | 0 |
| A half-alive box, which also dies and restarts, with old and new phones that reach only it (two runs) | 4 | 133,658 | 13,778 | 0 |
| A box with 1 s of queue, one that stalls, and one that is starved, with such phones | 4 | 66,352 | 28,347 | 2 |
| Half alive and then starved, with such phones (*last*) | 20 | 23,340 | 9,323 | 0 |
| Phones frozen as they deposit and erase | 4 | 18,991 | 17,174 | 0 |
| Kills and restores | 4 | 58,651 | 52,277 | 0 |
| Kills, cuts, wipes and restores | 20 | 56,200 | 44,044 | 0 |
| Mixed faults (*last*) | 4 | 20,124 | 12,938 | 0 |
| Three disks wiped and one restored, and `ca lost --fleet` | 4 | 38,603 | 17,425 | 0 |
| Sixteen disks wiped, and `ca lost --fleet` | 20 | 41,289 | 18,944 | 104 |
| The same after the fix for 1783, with the boxes started at once, and after 6 s | 20 | 98,350 | 66,681 | 0 |

The two missing labels came within 30 ms of each other, just as the grace ended, for a phone that could reach only the slow box. While that box was slow, 73% of the answers were good, counting such phones' offers and questions.
After `ca lost`, sleepers in the lost zones were not answered for, as the manual says.

The checker's other complaints:

- An upgraded node's figures differ from those that it had, which the checker does not expect. One reply had the new ones 40 ms before the checker read them.
- One phone answered while it was taken to be frozen. Its log shows a hang-up signal at that moment, from the end of the tester's shell, which also wakes a process.
- Three calls over HTTP were late, by 80 and 94 ms, and one route got no reply in time. The machine had twice as much work as cores. The cause was not traced.

All 37 earlier testers' scripts for keepers, load, sick boxes and capacity passed, and so did the one for a frozen commuter. One was ported to give `ca lost` its epochs, and one to a moved import.

## What it costs

- The new placement had three quarters of the answers labelled for 130 s.
- Beside a half-alive box with offers in 19 of 33 busy zones, and no stranded phone, new phones had 38 of 2,096 replies labelled.
- With three stranded phones of 12, most were labelled. One new trip can change the records of all of a phone's zones, and each is then in the account.
- With three phones of 0.8.0 among 12, new phones labelled over 90%, though none was stranded. A box must assume that an old phone is stranded in each zone that it deposits there.

## In the simulator

Over 600 random stories had 4 to 20 boxes, one or two of them sick, with stranded experts, restarts and three leases. They had their own judge of rules (a) and (b), and found 1781 and 1782.
Seven still missed a label. In each the expert could reach only a box with a round trip of 1 s, and in one it had no link for two minutes. That looks like [1820](bugs/1820-phone-behind-a-slow-box.md) at a third of its delay, but was not traced.
In a plain story with 20 boxes, such a phone's receipt took 12 to 17 s. With 0.8.0, five of six had none in 60 s.

## Not checked

Over 22 boxes, city links on real processes, a new signer or a leap of the clocks beside a sick box, and receipts and labels while boxes are overloaded.
