# 937. One run of `weak-hubs` had two missing labels

**Status:** fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** Two poor answers had no label, in [one run on real processes](../deposits-left.md). Its records were not kept.

**Cause.** `init` waived every label for offers from before it, though weak boxes were still keeping phones out. That is the only way in which `weak-hubs` has been made to miss a label since.
Whether it was the cause in that one run cannot be shown.

**Fix.** Since 0.9.0 `init` [waives labels only once the hubs are calm](../named-disks.md#what-init-waives). The simulated runs have 150 devices, three of them boxes.

| Runs | Had a missing label on 0.8.0 | Now |
| --- | ---: | ---: |
| Simulated at 2, 4 and 10% of a core, with `init` after 2 or 20 s, on two seeds | 8 of 12, with 52 to 465 each | 0 of 12 |
| Simulated at 8, 15 and 40% of a core, with `init` once all have settled, on eight new worlds at 1,500 questions a second | Not played | 0 of 24 |
| 60 real processes on three cores, at 800 questions a second, on three new worlds | Not played | 0 of 3 |

**Cost.** Where `init` comes before the phones have settled, answers are labelled for 130 s. In the first row 0.8.0 labelled 31 to 100% of such runs' answers, and now all are.

**What failed.** Six earlier simulated runs had settled before `init`, and so showed nothing.

**A second reader's verdict.** To close it is fair, since the entry says that the first run's cause cannot be shown. The runs were not played again.

**Test.** `tests/sim/test_weak_start.py`. With the waiver put back it has 100 missing labels.
