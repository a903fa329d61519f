# 1781. A live phone said too late that it was stranded

**Status:** fixed

**Found by:** an independent tester's random stories of sick boxes

**How it showed.** A live phone could reach only a sick box. An asker that had reached that box, and came back after under two minutes, was given a vouched `unknown`.

**Cause.** The phone named a zone 10 s before its receipt ended, but an offer counts for two minutes after the asker last reached it. Keepers mark a lapsed deposit for that long, and forget a live offer at once.

**Fix.** A live offer is named once its receipt has under 130 s left. A renewal comes 10 s before that.

**Cost.** A stranded live device's zones are in the account two minutes sooner. So are a lone box's own.

**What failed.** Having keepers mark lapsed live offers too was rejected on paper. Every dead live device would then cause labels for two more minutes.

**Test.** `tests/sim/test_sick_boxes.py::test_a_live_phone_is_stranded_two_minutes_before_its_keepers_forget_it`
