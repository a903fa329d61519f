# 3002. A phone does not notice that its keepers were restored a second time

**Status:** open

**Found by:** 5,000 fresh schedules, in `962519 --most-boxes 20 --sleep`

**How it showed.** The run ended with 214 good answers of 224, under the schedules' own 97% but over the 90% that is promised. The misses lacked one running phone's answer, and each had a label.

**Cause.** Most boxes were restored, so the phone's entry called its zones needy, and it deposited again. Then six of one zone's eight keepers got older disks back, while the phone rested.
Only the two that had kept running served its answer after that, as in [bug 1119](1119-slow-to-recover.md). But this phone then checked in every 2 s for the last 24 s of the run.

A phone deposits at once only when its view of the hubs changes. Its zones were needy before and after, and it had not seen the keepers absent, so it saw no change.
It also repeats a needy zone every 55 s, which was due 2 s after the run's end.

**What may mend it.** A view could say when a keeper of those zones last started. Nothing was built. The schedule passes if the phone is made to deposit at its first check-in after the rest.

**Test.** Expected to fail: `test_a_phone_deposits_again_when_its_keepers_are_restored_a_second_time` in `tests/known/test_fresh_schedules.py`. A short story that restores every keeper twice did not show it.
