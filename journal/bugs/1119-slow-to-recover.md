# 1119. An idle phone hears late that its keepers have lost its deposit

**Status:** open

**Found by:** the random schedules, with more boxes than they had been played with

**How it showed.** In `23179 --sleep --routes`, 29 of 40 boxes returned with old disks, and the run ended with 405 good answers of 428. With no cap on boxes, `22139 --sleep`, `23199 --sleep --routes` and `24359 --deposit-s 0` also ended poorly. Those three were not traced. `962801 --most-boxes 20 --sleep` was, and ended with 131 good answers of 136.

**Cause.** Every poor answer was labelled, and lacked one idle phone's offer. Its entry was restored, and thereby forgot where to call it. Of the last 25 misses, 17 were in a zone whose six keepers were all restored, so no box had the deposit. In the other zone three of six were. They had fetched it again within a second, but may not serve it: it could have been erased, with a receipt from just their lost disks. The three that had kept running served it with a label. The phone deposited again when it next asked, 38 s later. Its check-in was due within a minute.

**Fix.** None. An idle phone behind a NAT takes packets only from its entry, and only for 20 to 60 s. To be back within the 15 s after which a period is stable, every idle phone would have to check in four times as often. This run kept the 90% that is promised, and missed only the schedules' own 97%.

**What failed.** Nothing was built. A box that saved its phones' addresses could call some after a restart, but not after a restore, and its disk would then say who had been there. Entries could prefer a keeper that has kept running, but that mends only the second zone.

**Test.** `tests/known/test_untold_changes.py::test_an_idle_phones_answer_is_back_soon_after_its_keepers_are_restored` is expected to fail.
