# 1025. Receipts are late after some changes of the list

**Status:** open

**Found by:** the random schedules, with 20854, `24159 --deposit-s 0` and `24289 --deposit-s 0`

**How it showed.** In 20854, 28 receipts were late, though phones reached three of the four listed boxes.

**Cause.** A box of five had been retired. The three were then restored to backups from before that, and the fourth was blocked. None knew that the new list had been
[settled](../late-receipts.md), so they waited for two thirds of the old one.

The other two seeds are neither shrunk nor traced. Each has over 100 boxes, and several new lists in the 10 s before the receipt was due.

**Fix.** None yet.

**Cost.** None.

**What failed.** Nothing was built.

**Test.** `tests/known/test_late_receipts.py::test_every_box_in_reach_is_restored_to_before_a_retirement` is expected to fail.
